# The ground is a range, or it is unknown

## The problem

Two rounds of fixes each refused the cases that had been found ([the first](bugs/routes-assumed-what-they-were-not-told.md), [the second](bugs/valleys-that-routes-still-missed.md)), and independent testing of 34ed3f93 then found four more. A rival was cleared across the climb of the README's own route. Each came from a place where the code wanted one number for the ground, and made one up: 150 m down, the middle of a range, the foot of a drawn descent, or the take-off's level for anything within 30 m.

## The rule

`route/ground.go` is now the only place that answers where the ground is. It gives the stated take-off, a range, or a doubt. Every end of a line asks it, unless the end says `false`.

## What was tried

| Question | Option | Outcome |
|---|---|---|
| An end over unknown ground, before take-off | Hold down to the lowest ground on Earth, and refuse nothing | Not built. From 500 m that descent takes 11 minutes at 1.5 m/s, at each end. The first makes every later volume that much longer, so a careless route would block its neighbours and never learn why |
| | 400, which names the ground | Chosen. It broke the README, six guides, three clients' examples, two of the load generator's routes, and about 20 tests, which shows how much rested on the guess |
| A drawn descent | Ask for the ground, and then believe the drawing | This was the first proposal. It fails: with ground of 400 to 500 m, a foot at 500 m "may be on the ground", and the last 100 m hold nothing |
| | Hold down to the lowest ground all the same | Chosen. A line that returns to its stated take-off is unchanged, so a hub's orders are |
| A dip in mid-line | Believe it, since it has no `lands` to say | It is the same drawn descent, at a customer. It now holds the column too, if it may touch the ground. A dip that stays above both the take-off's level and the known ground is a hover |
| A drone in the air, over unknown ground | Down to the lowest altitude that a volume may have, -12,000 m | The time of the descent follows its depth, and would be over two hours |
| | Down to -500 m, which is beneath the Dead Sea's shore | Chosen. It is a bound, and no guess |
| An aeroplane in the air that lands on unknown ground | The glide down to that bound | It is 18 km wide from a home at 400 m, and near the limit of 20 km, so the drone might get no plan. The glide stops at 3 km, which is what the old 150 m gave. **This is still a chosen figure** |
| The home of a line's mission | Carry a range in the options | The file would lose it in any ground station |
| | A mission that measures no height from home takes off from anywhere in the known ground | Chosen. It also mends operators' own missions that follow the ground, whose home was a point |
| The climb of an activated flight that changes its route | Never hold one, as before | The drone may still be on its pad |
| | Always hold one | With unknown ground that makes all of a flying drone's new route 11 minutes longer |
| | Hold it if the present plan reaches lower where the route starts | Chosen. It is added after the fingerprint is taken, since a repeat sees another plan |

A take-off that is 3 to 30 m off the known ground may be a roof, or feet. It was believed. Reserving the ground's range with it was tried, and raised detours from a roof by the roof's height. Now both readings are reserved only if feet would put it on the ground.

## Wrong guesses

- That all doubts could be listed beside the missing options, to save a retry. A route with no `above` was then told to give the ground, which is refused without `above`.
- That only the API refused. The command line first sent every route to `POST /v1/route`, which knows of no flight, so it refused a drone in the air for any doubt. More doubts would have made that common.

## The cost

More routes get 400. A route that 34ed3f93 granted with a guessed 150 m keeps its sky, but has no mission until it is filed again with the ground, and its repeat after the upgrade gets 400.

## What is still assumed

A descent with no stated rate is no slower than 1.5 m/s: to demand the rate would refuse nearly every route. A drone in the air waits at most 15 minutes at a stop of unknown length: nothing bounds that, and it must not be refused. These two and the glide of 3 km are known issues, with tests. `lower_to_m` is believed, since it says how low the load goes. A file's home is believed if heights are measured from it, and it lies in the known ground or none is known.

## The property

`detour.TestADroneStaysInsideWhatItWasGranted` draws a hillside, a line over it with any datum and any way of stating its ends, and an aircraft. A pilot that shares no code with the product flies the line, its detour, the files that come back of both, a detour of the returned mission, and an exit and a landing from each. It knows the true ground, and has ArduCopter's and PX4's faults. It fails at once on 34ed3f93, and it found [four more holes](bugs/what-the-flown-property-found.md) in the code that had just passed every reproduction. It then passed 10,000 seeds, with about 55,000 flights. It passes over a landing that says it has too little time for its descent. Aeroplanes and VTOLs are flown by `route.TestVolumesContainWhatEachAutopilotFlies`, over level ground only.
