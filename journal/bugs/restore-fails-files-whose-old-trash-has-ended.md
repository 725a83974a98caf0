# Restore fails files whose old trash has ended

**Found by** an outside test of the fixes that carry a file's trash and read it back.

**How it showed.** A restore wrote the right bytes, and then said that the copy "differs in the trash that takes it".

**Cause.** A description shows a file's former bucket only while that has a trash. It had been turned off since the backup.

**Fix.** The read-back demands none that the target does not show.

**Test.** `TestARestoreDemandsNoTrashThatHasBeenEnded`.
