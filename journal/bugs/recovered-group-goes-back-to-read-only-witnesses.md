# A recovered group went back to its read-only witnesses

**Found by** `TestAStoreThatWasGivenUpIsStillASource`, when another change shifted its timing. It failed for about one seed in ten.

**How it showed.** Three of a panel's five disks turned read-only, and the operator recovered. Ten seconds later the groups waited for their panel again.

**Cause.** The plan still named the old panel. A leader tries a panel out before it moves there, but only by a question, which a read-only store answers. No change of panels is called off.

**Fix.** A store that says that it cannot save does not count in that trial.

**Test.** `TestARecoveredGroupDoesNotGoBackToReadOnlyWitnesses`.

**Cost.** One more call to each store before a change of panels.
