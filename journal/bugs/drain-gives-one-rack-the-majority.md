# A drain could leave three of five replicas to one rack

**Found by** the tester who checked every promise, on real processes.

**How it showed.** Six meta nodes stood in the racks a, a, a, b, b and c. One in b was removed without a word. When rack a then went down, every group stopped.

**Cause.** The check only counted the racks, which is enough for three replicas.

**Fix.** A drain is refused if the replicas fit with no majority in one rack, and would not afterwards.

**Tests.** Two more cases of `TestADrainThatWouldBreakRedundancyIsRefused`. One of its cases had allowed such a drain, and [was replaced](../replaced-tests.md).

**Two more ways.** A tester of that fix got the same with `quarry node replicas 5`, and by removing a node that was down, which must stay possible. So the status now names groups that would stop with one
of three racks or more (`TestGroupsThatWouldStopWithOneOfThreeRacksAreNamed`). Such a cluster is not healthy until it has another meta node, or three replicas.

**Cost.** In racks a, a, a, b and c, a running node of b or c can no longer be replaced by one beside it in one step, as its successor has just ended the majority of a. Add one more node first.
