<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.fencecache</groupId>
    <artifactId>fencecache-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>fencecache-example-tests</artifactId>
  <description>Runs the examples against PostgreSQL</description>

  <properties>
    <maven.install.skip>true</maven.install.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-cli</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <!-- Only orders the build: the shop runs in processes of its own. -->
    <dependency>
      <groupId>example</groupId>
      <artifactId>catalog</artifactId>
      <version>1.0</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>example</groupId>
      <artifactId>catalog-boot4</artifactId>
      <version>1.0</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-local-postgres</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
