package bucket

import "errors"

// A SettingError is a failure that comes from a setting, and so will not pass.
type SettingError struct {
	Err error
	// Advice says what to do about it.
	Advice string
}

func (e SettingError) Error() string { return e.Err.Error() }

func (e SettingError) Unwrap() error { return e.Err }

// Mistake returns the advice of a [SettingError]. For any other error it returns "".
func Mistake(err error) string {
	setting, _ := errors.AsType[SettingError](err)
	return setting.Advice
}
