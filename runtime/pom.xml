<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.winnow</groupId>
    <artifactId>winnow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>winnow-runtime</artifactId>
  <description>Loops, fibers, and the ports for time, network and disk.</description>

  <dependencies>
    <dependency>
      <groupId>dev.winnow</groupId>
      <artifactId>winnow-model</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
