<component>
  <import package="ZODB"/>
  <sectiontype name="winnow" datatype="winnow_zodb._config.Section" implements="ZODB.storage">
    <description>A storage in a Winnow cluster. Winnow's docs/reference/clients.md describes the keys.</description>
    <key name="cluster" datatype="existing-file"/>
    <multikey name="gateway" attribute="gateways"/>
    <key name="token"/>
    <key name="token-file" datatype="existing-file"/>
    <key name="operator-token-file" datatype="existing-file"/>
    <key name="trust" datatype="existing-file"/>
    <key name="name"/>
    <key name="read-only" datatype="boolean"/>
    <key name="cache-size" datatype="byte-size"/>
    <key name="blob-dir"/>
    <key name="blob-cache-size" datatype="byte-size"/>
    <key name="timeout" datatype="time-interval"/>
    <key name="lease" datatype="time-interval"/>
    <key name="allow-outside-references" datatype="boolean"/>
  </sectiontype>
</component>
