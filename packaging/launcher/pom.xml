<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.fencecache</groupId>
    <artifactId>fencecache-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>fencecache-launcher</artifactId>
  <description>The servers for an application's tests, on the client's private copy of Netty</description>

  <dependencies>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.fencecache</groupId>
      <artifactId>fencecache-launcher-unshaded</artifactId>
      <!-- These are inside the client's jar. -->
      <exclusions>
        <exclusion>
          <groupId>dev.fencecache</groupId>
          <artifactId>fencecache-client-unshaded</artifactId>
        </exclusion>
        <exclusion>
          <groupId>dev.fencecache</groupId>
          <artifactId>fencecache-core</artifactId>
        </exclusion>
        <exclusion>
          <groupId>dev.fencecache</groupId>
          <artifactId>fencecache-transport</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-buffer</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-codec-base</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-common</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-handler</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-transport</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Otherwise the previous build's shaded jar is an input of the next. -->
          <forceCreation>true</forceCreation>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <createDependencyReducedPom>true</createDependencyReducedPom>
          <promoteTransitiveDependencies>true</promoteTransitiveDependencies>
        </configuration>
      </plugin>
      <plugin>
        <!-- The tests have an application's class path: both shaded jars, and the Netty of Spring Boot 3.5. -->
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <classpathDependencyExcludes>
            <exclude>io.netty:*</exclude>
            <exclude>dev.fencecache:fencecache-launcher-unshaded</exclude>
            <exclude>dev.fencecache:fencecache-gateway</exclude>
            <exclude>dev.fencecache:fencecache-postgres</exclude>
            <exclude>dev.fencecache:fencecache-server</exclude>
            <exclude>dev.fencecache:fencecache-store</exclude>
          </classpathDependencyExcludes>
          <additionalClasspathDependencies>
            <dependency>
              <groupId>io.netty</groupId>
              <artifactId>netty-transport-native-epoll</artifactId>
              <version>4.1.128.Final</version>
              <classifier>linux-x86_64</classifier>
            </dependency>
          </additionalClasspathDependencies>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- Only Failsafe can compose that class path, so these tests run during the build. -->
      <id>external-tests</id>
      <properties>
        <skipITs>false</skipITs>
        <mdep.skip>true</mdep.skip>
      </properties>
    </profile>
  </profiles>
</project>
