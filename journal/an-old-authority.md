# An old copy of the authority

The authority numbered nodes by its own list. With a copy from before `node add store`, the same command printed "Added store-5" a second time. The two
had the same id as well, so the roster could not have told them apart.

Refusing to work with an old copy would strand an operator whose newest copy is lost. So the commands ask a gateway, with the authority's token, for every node that ever joined, and
catch up. That cannot help when no gateway answers, or when two copies each issue a name that has not joined yet. So each identity also has a random serial, and the roster takes only the
first for a name or an id. It had not refused a removed node's id under a new name either. A revived node keeps its serial, since the root group may be unable to commit anything
until it is back; there the later revival wins.

The first version worked a learned gateway's public port out from its peer port, the way ports are dealt. Its test failed in a cluster where a host's first node had been revived elsewhere.
Nodes now report where they listen.
