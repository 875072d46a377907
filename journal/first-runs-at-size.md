# The first runs at size, with drones

## The questions

Ten times the peak takes about 60 cores, so one machine of 32 cannot answer these.

1. Is the new generator on time at scale 10, with a machine of 8 cores for each provider?
2. What is the whole peak's wait when nodes share no cores and no disk? On one machine every such run was void.
3. How far does the pool go with its drones and operators, and what does the tail wait for there?
