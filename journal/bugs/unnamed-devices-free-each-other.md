# Two devices that name no source free each other's place

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A tracker's clock was 30 s slow. An autopilot's held-up report from 700 m back freed the tracker's place, and a rival was cleared onto the drone.

**Cause.** Both were source 0, within which a later date frees a place.

**Fix.** From pool version 7 a date alone frees no place of an unnamed report that came over 2 s late. See [the design](../source-records.md).

**Cost.** A backlog of one unnamed device can block its path until its next fresh report.

**Test.** `TestADateAloneFreesNoPlaceOfAnUnnamedSource` and `TestOneUnnamedDeviceWithASlowClockFreesItsOwnPlaces`.
