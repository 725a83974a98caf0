# The status said 4+2 while cold data got three copies

**Found by** a tester.

**How it showed.** Three of six stores had started on empty folders within an hour. The status was healthy and said `4+2`, and new cold files stayed in three copies.

**Cause.** The repacker narrows the code so that no stripe rests on emptied stores alone (`placement.RepackCode`). The status did not.

**Fix.** The status reports the repacker's code. If emptied stores narrow it, `reason` names them and their mark.

**Tests.** `TestTheColdStatusNamesTheCodeThatRepacksUse`.

**Cost.** None.
