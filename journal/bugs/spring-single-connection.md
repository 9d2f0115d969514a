# The starter made Spring close a `SingleConnectionDataSource`

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** the application's second statement failed with `Failed to obtain JDBC Connection`.
- **Cause:** the data source was asked whether to close the starter's proxy, which it did not recognize as its own connection.
- **Fix:** calls on a data source get the connection in place of its proxy.
- **Test:** `StarterIT.passesPoolItsOwnConnection`.
- **Cost:** none.
