# A key that is delayed on its way is made after its maker was rotated

**Found by** a tester of the runbooks, by reading.

**How it showed.** In a test, `admin_token` was rotated between a gateway's check of it and the arrival of its command at the root group. The key was made all the same,
and so could appear after the operator had looked through the list.

**Cause.** `AddKey` was void after a revocation, but not after a rotation.

**Fix.** It is void after either. The gateway then checks the maker again, and repeats the command if that is still valid.

**Test.** `TestAKeyThatIsDelayedPastARotationNeedsAValidMaker`.

**Cost.** A new field in `AddKey`, within protocol 6 and format 10. A key that is made during a rotation may take another commit.
