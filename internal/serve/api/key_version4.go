package api

import "regexp"

// datedKeyOfVersion4 also matches the keys of a sibling that runs 89deb96, which pads no numbers.
var datedKeyOfVersion4 = regexp.MustCompile("^" + keyPrefix + `([0-9]{1,19}):([0-9]{1,19}):(.+)$`)
