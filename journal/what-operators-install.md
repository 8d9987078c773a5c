# A unit, a Dockerfile, a dashboard and the licences

**Problem.** The manual said "run it under a supervisor" and gave none. The launcher refused a JRE, though a release compiles nothing.

No systemd manager, Docker engine or Grafana was at hand. So each file is short, and the tests take its commands or queries out of the file and run those.

- **The unit's instance is the role.** A machine holds at most a store and a collector, and instances of one template share a slice, so a drop-in can give the collector its `CPUWeight`.
- **The image is built from the release,** not from the sources. A build stage would have been more lines that nobody has run.
- **The dashboard** takes the `max` over gateways before any sum, since each reports the whole cluster. Its test scrapes two gateways under two cluster labels, and expects one node down, not two or four. Panels of nodes show ten, for there may be 1,000.
- **The licences** are a table by Maven group, which a test compares with `lib/` in both directions. A file made at each build would add a plugin to every first build, and nobody would read a new library's licence. The table's facts came from `org.codehaus.mojo:license-maven-plugin:2.7.1:add-third-party`.
