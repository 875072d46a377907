// Package outlines checks the positions in a JSON file before it is decoded.
//
// JavaScript and pandas write a missing number as null. Go's decoders read that as 0, as they
// do a number that is left out, so a region would quietly run to the equator or to Greenwich.
package outlines

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// maxDepth is well beyond any file that has outlines.
const maxDepth = 32

// Check refuses a file that has, in any member named coordinates, region or more_polygons, a position that is not two or more numbers.
func Check(text []byte) error { return search(gjson.ParseBytes(text), nil) }

func search(value gjson.Result, path []string) (err error) {
	if value.Type != gjson.JSON || len(path) == maxDepth {
		return nil
	}
	value.ForEach(func(key, member gjson.Result) bool {
		switch name := strings.ToLower(key.Str); {
		case name == "properties": // They are the author's own.
		case member.IsArray() && slices.Contains([]string{"coordinates", "region", "more_polygons"}, name):
			err = checkPositions(member, append(path, key.Str))
		default:
			err = search(member, append(path, key.String()))
		}
		return err == nil
	})
	return err
}

// checkPositions takes a position, or lists of them to any depth.
func checkPositions(value gjson.Result, path []string) error {
	items := value.Array()
	if slices.ContainsFunc(items, gjson.Result.IsArray) && len(path) < maxDepth {
		for i, item := range items {
			if err := checkPositions(item, append(path, fmt.Sprint(i))); err != nil {
				return err
			}
		}
		return nil
	}
	isEmptyOutline := value.IsArray() && len(items) == 0 && path[len(path)-1][0] > '9'
	isPosition := len(items) >= 2 && items[0].Type == gjson.Number && items[1].Type == gjson.Number
	if isEmptyOutline || isPosition {
		return nil
	}
	return fmt.Errorf("%s is %.40s, and must be [longitude, latitude]", strings.Join(path, "."), strings.Join(strings.Fields(value.Raw), ""))
}
