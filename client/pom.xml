<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.winnow</groupId>
    <artifactId>winnow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>winnow-client</artifactId>
  <description>The public API and its Java client.</description>

  <dependencies>
  </dependencies>
</project>
