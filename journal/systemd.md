# The unit under systemd

The unit of [operations.md](../docs/operations.md) had been verified, and never run. It was then cut out of that page and run in an
emulated Debian 12 machine, with systemd as process 1, by the page's own commands: three meta nodes, four stores (one on a mounted
disk), a gateway and a repacker.

| | |
|---|---|
| SIGKILL to a node of each role | restarted after 2 s; healthy; a file read back |
| a meta node stopped, emptied and started | healthy |
| `quarry node remove store-4` | it ended with success and stayed down, also after a boot |
| the machine's power cut, after a `sync` | all came back by themselves; the file read back; fsck found nothing |
| SIGHUP, as a log rotation might send | **the node stayed down:** systemd takes that death for a clean one. The unit now restarts it, and the run was repeated |
| SIGTERM from anyone but systemd | it stays down, as it ends with success like a removed one. That was left, and the unit says so |
