package node

import "fernhill.example/quarry/internal/base/disk"

// migrations bring the folders of earlier releases to the format of the cluster's version. They run when a node starts, before it
// reads anything else: after "quarry upgrade finish", at its next start. An entry stays for good once it is released, and test/upgrade must store what it converts.
//
// A format whose program reads the older files as they are needs no entry: its number alone keeps older programs out.
var migrations = []disk.Migration{}
