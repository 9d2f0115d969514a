# `prune` uninstalled the views of another Django deployment

- **Found by:** a reviewer of the client packages.
- **Symptom:** With `search_path=staging,public`, it removed every view of a deployment on `public`. No release had this bug.
- **Cause:** A view counted as the deployment's own if its tables were on the path. The digest hid which path had installed it.
- **Fix:** A configured path has its own hash at the end of the name, and `prune` removes only names with the same ending.
- **Test:** `test_prune_keeps_views_of_deployments_that_share_a_schema`.
