# `node` and `restore --config` ignored `FENCECACHE_DATA_DIR`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Data landed beside the configuration, and a restore changed nothing.
- **Cause:** Both had their own default for `--data-dir`.
- **Fix:** They share `DataDirectoryOption.selectNodeDefault`. It refuses if the node has files beside the configuration, since an upgraded store would otherwise start empty.
- **Test:** `LocalCommandsIT.restoresIntoTheDirectoryOfTheEnvironmentVariable`.
- **Cost:** An upgrade step for nodes that ran with the variable.
