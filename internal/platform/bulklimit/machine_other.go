//go:build !linux

package bulklimit

import "errors"

func (*Machine) attachSharedState(_, _ string) error { return errors.ErrUnsupported }
