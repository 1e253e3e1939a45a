package scalar

import (
	"cmp"

	"rangefill/internal/sqlengine/gtid"
	"rangefill/internal/sqlengine/sqlerror"
)

var gtidFunctions = map[string]*definition{
	"gtid_subtract": defineFunction("bb", returnText, func(in *invocation) any {
		return subtractGTIDSets(in, func(difference gtid.Set) any { return difference.String() })
	}),
	"gtid_subset": defineFunction("bb", returnBoolean, func(in *invocation) any {
		return subtractGTIDSets(in, func(difference gtid.Set) any { return len(difference) == 0 })
	}),
}

func subtractGTIDSets(in *invocation, makeResult func(difference gtid.Set) any) any {
	left, leftError := gtid.ParseSet(in.getText(0))
	right, rightError := gtid.ParseSet(in.getText(1))
	if err := cmp.Or(leftError, rightError); err != nil {
		return in.setError(sqlerror.MalformedGTIDSet.New("%v", err))
	}
	return makeResult(left.Subtract(right))
}
