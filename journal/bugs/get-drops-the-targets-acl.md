# `quarry get` dropped its target's ACL, and gave the group its rights

**Found by** a tester of the clients, on real processes.

**How it showed.** A file of mode 0600 had an ACL for one more user. After a download onto it that user could not read it, and its whole group could.

**Cause.** With an ACL, the mode's bits for the group are the ACL's mask. They were copied to a new file without the ACL.

**Fix.** On Linux the ACL is copied too, and one that the new file has inherited from its folder is removed (`copyACL`).

**Tests.** `TestGetKeepsItsTargetsACL`. The tester's script passes.

**Cost.** Two system calls for each file that is replaced.
