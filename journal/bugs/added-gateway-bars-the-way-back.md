# A gateway that was added before `upgrade finish` barred the way back

- **Found by** a tester of [the CA that excludes removed gateways](removed-gateway-passes-for-its-host.md), on real processes.
- **It showed** in two ways. The last release refused the `authority.json`, for its new field. And once the old gateways were replaced, clients refused a successor that ran that release, which shows its certificate as a node.
- **Cause:** a gateway counted as having an HTTPS certificate because the command was new, whatever the cluster's version.
- **Fix:** it counts so only in a cluster that this release has founded, or whose gateways report version 10. Both the field and the CA follow from that.
- **Cost:** `version` in `GET /v1/records`. A gateway that is added before the finish must be replaced after it, as the older ones must, before the CA excludes any.
- **Test:** `TestAGatewayThatIsAddedBeforeTheFinishBarsNoWayBack`.
