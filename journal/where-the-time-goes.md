# Where the time goes at size

## The questions

The whole peak at scale 10 needs about 60 cores for its nodes and 30 for its generators, so one machine of 32 cannot run it. Fifteen nodes and ten generators are the fewest that can say:

1. After the four redesigns of a node, is the whole peak carried at scale 10? If not, what is the ceiling?
2. How does the wait of a typical filing, and of the slowest hundredth, divide into stages? How far is each from its limit?
3. Are the machines computing, sending, on disk or waiting, and why are the slowest nodes slowest?

## Is a nation carried?

It has never been run with nodes shared out by providers' sizes, and it needs 45 machines and 17 generators. Does the largest provider keep up on 14 nodes, and does a book of 14 nodes cost more than one of three? What sets the tail when providers are 10 to 70 ms apart?
