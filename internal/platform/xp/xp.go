// Package xp holds the switches of experiments, in the file that XP names. Some are unsafe.
package xp

import (
	"os"
	"syscall"
)

var switches = func() []byte {
	if file, err := os.Open(os.Getenv("XP")); err == nil {
		if data, err := syscall.Mmap(int(file.Fd()), 0, 8, syscall.PROT_READ, syscall.MAP_SHARED); err == nil {
			return data
		}
	}
	return make([]byte, 8)
}()

// IsOn takes a lowercase letter.
func IsOn(letter byte) bool { return switches[(letter-'a')/8]>>((letter-'a')%8)&1 != 0 }
