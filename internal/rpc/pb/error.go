package pb

import (
	"errors"
	"fmt"
	"strings"
)

// NewError returns a rejection with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface. A nil *Error must not be assigned to an error variable; use AsError.
func (rejection *Error) Error() string {
	return strings.ToLower(strings.TrimPrefix(rejection.Code.String(), "ERROR_CODE_")) + ": " + rejection.Message
}

// AsError converts a possibly nil rejection to an error.
func (rejection *Error) AsError() error {
	if rejection == nil {
		return nil
	}
	return rejection
}

// GetErrorCode returns the code of the rejection in err's chain, or ERROR_CODE_UNSPECIFIED.
func GetErrorCode(err error) ErrorCode {
	rejection, _ := errors.AsType[*Error](err)
	return rejection.GetCode()
}
