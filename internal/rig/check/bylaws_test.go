package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARaceIsLostOnlyByAGrantThatTheChangeHadRuledOut(t *testing.T) {
	early, late := time.Unix(100, 0), time.Unix(200, 0)
	for race, isBroken := range map[Race]bool{
		{Granted: true, Start: early, Awaited: true}: true,
		{Granted: true, Start: late, Barred: late}:   true,
		{Granted: true, Start: early, Barred: late}:  false,
		{Granted: true, Start: early}:                false,
		{Awaited: true, Barred: late}:                false,
	} {
		require.Equal(t, isBroken, JudgeRace(race) != nil, "%+v", race)
	}
}
