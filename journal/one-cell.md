# One cell on separate machines

**The question.** On one machine a round trip takes 50 µs, all nodes share a disk, and none has a hiccup by itself. So it cannot tell how far an append's wait lies above what separate machines allow,
or in which phase the slowest lose their time. 87df9c45 had 2.5 times the median of a bare program there. One cell is the smallest cluster that can answer this.
