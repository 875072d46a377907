package attempts

import "context"

// StatesBasis reports whether a context's request came with a basis.
func StatesBasis(ctx context.Context) bool {
	o, ok := ctx.Value(originKey{}).(*Origin)
	return ok && o.Stated
}
