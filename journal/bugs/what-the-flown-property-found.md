# Four holes that the flown property found

**Found by** `detour.TestADroneStaysInsideWhatItWasGranted`, which is also their test, on its first runs. Every reproduction of [the guessed ground](../ground-is-a-range.md) passed by then.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 36 | A drone that waited on its pad for 150 s was beneath its plan | The column down to the ground lasted only for the climb, and the stop was held at the drawn height | A stop at a foot holds the whole column |
| 524 | A drone landed above its drawn foot, and left early | Only lower ground had been thought of | A foot holds the highest ground too, and the rest may be that much sooner |
| 78 | ArduCopter waited 150 s before its first take-off, and disarmed | The rule was only for stops after a landing | It holds for every take-off |
| 634 | PX4, held to 12 m/s, was still flying when its plan ended | A line that ends in the air was given its own clock as `duration_s`, which also cuts short all that follows a stop on the ground | Such a line must give the duration |

**Cost.** A line with a foot over uneven ground opens its later volumes sooner.
