# Brief plans ring a hub

This is open. Only plans that linger count against the ways to a pad, and a plan that blocks them all for under four minutes does not linger. So thirty plans of two minutes close a hub for an hour, and none is refused.

A lower threshold only asks for more plans, and at 10 s it would throttle a rival's real corridor over the pad. An exact rule needs the union of what all of a provider's plans block, which is a search of the sky at every nearby filing. See [the options](../no-rival-grounds-a-provider.md#a-ring-round-the-hub).

Meanwhile the hub can file with priority 1 and `may_outrank`. The next thing to try is to make that search only when one of the hub's own flights has been refused.
