# `grep -w m` missed `m²`

**Found by** a comparison with GNU grep.

**How it showed.** GNU grep printed the line, and `quarry grep` exited with 1.

**Cause.** Every Unicode number counted as a part of a word.

**Fix.** Only decimal digits and numbers made of letters do.

**Tests.** `grep.txtar`.
