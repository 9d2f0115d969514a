<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fencecache</groupId>
    <artifactId>fencecache-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fencecache-client-unshaded</artifactId>
  <description>The public API, floors, routing, and the read and commit paths</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-simulated-runtime</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.opentelemetry</groupId>
      <artifactId>opentelemetry-api</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.jetbrains.lincheck</groupId>
      <artifactId>lincheck</artifactId>
      <version>3.7</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
