// Package alarm is a timer for waits of a millisecond or two, which is set thousands of times a second.
//
// Go's own timers suit that badly on Linux. An idle process waits for them in whole milliseconds, so it
// wakes twice for one timer and runs it up to a millisecond late. It also wakes whenever a timer is brought
// forward, and at the old time of one that was put off. A timer of the kernel's does none of that.
package alarm
