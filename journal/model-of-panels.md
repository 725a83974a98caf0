# One model for panels, tails and cells

**The problem.** Three designs rest on the same stores: [panels in every quorum](panels.md), witnesses that hold the log's tail so that an append needs two rounds of
fsyncs, and cells with a panel each. If the first were built in a way that the others break, it would have to be built again. The earlier model had a fixed set of stores and no terms.

## How to change a panel

| option | result in Spin |
|---|---|
| One entry swaps one member, and the old panel witnesses that entry | Breaks. Swapping a member of three is two steps, so `{A,B}` and `{C,D}` are both quorums |
| The new panel alone counts from the entry on | Breaks: metadata from before the entry asks stores that were never told |
| Two entries, with a quorum of each panel between them | Holds, if the second waits until the first is witnessed |

The first row was run as `WITHOUT_NEW_PANEL_IN_CHANGE`, in which the old panel alone counts until the change is complete. The last row was chosen.
It does not care how much the panels overlap, so it also covers a panel that grows, and a shard that moves to another cell.

## What the tails will need

- **A tail can itself change the panel.** A new leader that adopts such a tail must also seal the panel that it names, and look at those stores' tails.
  Without that, Spin finds a stale read after 2.8 million states.
- **Seals matter only when a group goes back and then returns.** With a single rollback, the model held without seals (2.5 million states, three terms), and I first took
  that for a mistake in it. The counterexample has a leader of term 2 read the tails, the backup of term 1 acknowledge a write, and the leader of term 2 return.
  So the model trades the group with its backup, and does not just restore it.

## Making it small enough

A log is a set of bits, as each entry has fixed ancestors. A round of calls is one step. Sorting the stores that are in the same panels cut the run with three terms from
5.6 to 1.3 million states, and that with an election during a change from 8.7 to 5.2. It also hid a counterexample, which CI noticed: of two forks of equal length, the leader
then always met the older first, and kept it. A tie now goes to the later store. With all rules a tie stops the group, so the order decides nothing there.

| run by hand, with `-DTAILS` | states, no error |
|---|---|
| `-DTERMS=3 -DCHANGES=0` | 8.0 million |
| `-DTERMS=2 -DWRITES=1` | 24 million |
| `-DTERMS=2 -DWRITES=1 -DROLLBACKS=1 -DCELLS`, which has all three designs at once | 17 million |
| `-DTERMS=2 -DCHANGES=0 -DWIPES=1 -DROLLBACKS=1` | 3.3 million |

**Not modelled:** a restarted replica that counts in full as soon as its mark and its panel vouch for it. That needs single replicas, and so belongs in `comeback.pml`.
