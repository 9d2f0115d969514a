<entity-mappings xmlns="https://jakarta.ee/xml/ns/persistence/orm" version="3.1">
  <converter class="dev.fencecache.spring.AutoAppliedConvertersTest$ExplicitConverter" auto-apply="true"/>
</entity-mappings>
