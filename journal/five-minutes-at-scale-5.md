# Five minutes at scale 5

## The questions

Scale 5 takes about 40 cores for its nodes and 15 for its generators, so one machine of 32 cannot run it. Nor do 15 nodes on one machine stall apart from each other, as separate machines do. Fifteen machines for nodes and five for generators are the fewest that can say:

1. Where does the time of a typical filing go at scale 5, and that of the slowest hundredth? Why is the typical one 30 ms over its limit on machines that are half idle?
2. Does that hold for five minutes, with every answer judged?
3. What do the cures for a slow machine and for an overload gain at that size?
