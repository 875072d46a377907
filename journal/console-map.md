# Keeping the console's map smooth

## The problem

The map must stay smooth with 300,000 live volumes, in a browser that may have no GPU, without costing the node its clearances.

All figures are from headless Chromium 156 with no GPU, at 1440 by 860, against five real nodes on a 32-core Xeon that was busy with other work (load average 80 to 185). The sky is 30,000 flights of ten volumes round five hubs, with a new seed for each run.

## Options

**The page holds the sky.** It pages through `/v1/query` and gives each volume to Leaflet's canvas renderer. This was measured once, with a throwaway script that was never landed: 85 MB of JSON in 1.2 s on loopback, 2.8 s more to the first frame, 800 MB of heap, and 1.2 s for each of three pans. WebGL could have cured the pan, but not the download, and every open console would also take every change in the pool. It was not tried.

**The node draws a picture of the view** (chosen). The page sends its box, time and altitudes. The node walks a frozen copy of the index once, and sends outlines while there are few, and otherwise a grid of counts with about five pixels to a cell. The answer's size follows the screen. Leaflet only moves and scales one canvas between answers.

The walk uses no spatial index: over 300,000 volumes it took 1.6 ms for one moment and 6.6 ms with all times at once (`BenchmarkDraw300000Volumes`). A node makes at most two pictures at a time.

`TestConsoleAt300000Volumes` drags, zooms and slides at three zooms. Each cell is the worst of the three gestures, as median / 95% / worst, in ms:

| In the view | Frame | Frame, everything on two cores | Picture's round trip | Largest picture |
|---|---|---|---|---|
| 300,000 volumes, as dots | 17 / 17 / 33 | 17 / 17 / 33 | 119 / 120 / 120 | 161 kB |
| 15,000, one moment, as dots | 17 / 17 / 33 | 17 / 17 / 33 | 29 / 43 / 43 | 161 kB |
| 12,000, of which 2,000 are large outlines | 17 / 50 / 67 | 17 / 83 / 100 | 42 / 59 / 59 | 639 kB |
| 600, all outlines, with routes | 17 / 17 / 50 | 17 / 33 / 50 | 22 / 27 / 27 | 138 kB |

The slowest view is not the fullest: 2,000 large translucent outlines cost more than 300,000 dots. An earlier run, at half the load and with no zooming, had no frame over 33 ms and no picture over 50 ms. A drag or a zoom gives only a few pictures, so their percentiles are rough.

The price is a round trip for each move of the slider, and a map up to a second old.

## What went wrong on the way

- The form kept the last route's altitude when a file was dropped, which the browser test ran into as a refusal. A kept speed would have been worse, since it overrides a mission's own with no refusal. A new file now clears both.
- The first "file at the earliest departure" button sent `delay_up_to_s`. That can grant an earlier time than the button names, if the conflict is cancelled in between. The button now moves the departure and checks again, so what is filed is what was shown.
- In screenshots, a silent provider's red region looked like a restriction, and a hazard was lost among the dots. The first is now dashed, and the second has a ring.
