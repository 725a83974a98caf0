# Suspicions

A review of 0742b95 listed defects that it had seen without writing a test ("seen"), and others that it had only read
in the code ("read"). This is what became of each. One that was real has its own file in [bugs](bugs).

