<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fencecache</groupId>
    <artifactId>fencecache-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fencecache-gateway</artifactId>
  <description>RESP and HTTP in front of the client</description>

  <dependencies>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-client-unshaded</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-simulated-runtime</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
