# Alternatives multiply a long literal

**Found by** a review of 2bcc5d75, by reading.

**How it showed.** Compiling 400 alternatives before 3,000 fixed characters copied up to 1.2 MB for each character, outside `search_cores`.

**Cause.** Each part of a sequence was appended to every literal so far.

**Fix.** A run of literals ends at 32 KiB, and the automaton decides.

**Test.** `TestManyAlternativesAreNotMultipliedByALongText`.
