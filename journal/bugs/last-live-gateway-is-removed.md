# The last gateway that was up could be removed

**Found by** a tester's reading, and then shown in the simulation.

**How it showed.** One of two gateways was drained, and then the other died. `quarry node remove` took the drained one out for good, which left none to take a request, or to add another.

**Cause.** Only the drain asked for another gateway. The removal asked again only for stores.

**Fix.** The removal of a gateway that is up is refused while all the others are down (`Operator.Remove`).

**Test.** `TestTheLastGatewayThatIsUpCannotBeRemoved`.

**Cost.** None.
