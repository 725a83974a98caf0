# `quarry init` took new aliases, and no gateway got them

- **Found by** an outside test of the operator's commands, by reading.
- **It showed** as "Every node of the plan has its identity already", while no certificate had the new name.
- **Cause:** the names are in a gateway's certificates, and no identity is written twice.
- **Fix:** the command names the gateways to replace.
- **Cost:** none.
- **Test:** `TestInitNamesTheGatewaysThatLackNewAliases`.
