//go:build !linux

package bulklimit

import "errors"

func (*Machine) attachSharedState(string) error { return errors.ErrUnsupported }
