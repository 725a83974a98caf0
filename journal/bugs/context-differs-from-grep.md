# Context differed from GNU grep's in two ways

**Found by** 200 searches with random flags, of which 21 printed something else than GNU grep.

**How it showed.** With `-m`, the lines behind the last match ended at the next one that matched. With `-A0`, `-B0` or `-C0`, no `--` stood between groups.

**Cause.** The lines behind a match always left the next match to its own turn, which never came. A context of zero was taken for none.

**Fix.** Behind a file's last allowed match, every line is context. For a context of zero the command asks for one line, and prints only the gap.

**Tests.** `grep.txtar`.
