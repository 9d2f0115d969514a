<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fencecache</groupId>
    <artifactId>fencecache-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>fencecache-launcher-unshaded</artifactId>
  <description>Cluster configuration; starts, stops and supervises local processes</description>

  <dependencies>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-client-unshaded</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-server</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-store</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-postgres</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
    <dependency>
      <groupId>io.opentelemetry</groupId>
      <artifactId>opentelemetry-sdk-testing</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.opentelemetry</groupId>
      <artifactId>opentelemetry-sdk</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
