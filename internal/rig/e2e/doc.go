// Package e2e holds the tests of the program as a whole: pools of real
// processes driven through the command line and the HTTP API, and the rule on
// which package may import which.
package e2e
