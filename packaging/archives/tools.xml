<?xml version="1.0" encoding="UTF-8"?>
<!-- Unpacked over the server archive, it adds its jars to lib. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>tools</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <baseDirectory>fencecache-${project.version}</baseDirectory>
  <fileSets>
    <fileSet>
      <directory>${project.parent.basedir}/workloads</directory>
      <outputDirectory>workloads</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useTransitiveFiltering>true</useTransitiveFiltering>
      <excludes>
        <exclude>dev.fencecache:fencecache-cli</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
