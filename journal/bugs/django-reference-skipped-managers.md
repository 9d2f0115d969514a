# A reference returned other tenants' rows in its target's embed

- **Found by:** a tester of the connectors.
- **Symptom:** A view that was refused when read directly was served through another view's `reference`.
- **Cause:** For a reference, only the target's router was checked.
- **Fix:** The check recurses through references and embeds. It uses a target's base manager, as the ORM does.
- **Test:** `test_refuses_managers_that_the_orm_uses_behind_a_reference`.
