//go:build amd64 || arm64

package disklock

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLockExcludesOtherProcessesUntilItsHolderDies(t *testing.T) {
	const childVariable = "DISKLOCK_TEST_SEMAPHORE_ID"
	if lock := new(Lock); os.Getenv(childVariable) != "" {
		_, _ = fmt.Sscan(os.Getenv(childVariable), &lock.semaphoreID)
		fmt.Println(lock.Acquire(time.Minute))
		time.Sleep(time.Minute)
		return
	}
	lock, err := openSemaphore(unix.IPC_PRIVATE)
	require.NoError(t, err)
	defer func() { _, _, _ = unix.Syscall(unix.SYS_SEMCTL, lock.semaphoreID, 0, unix.IPC_RMID) }()
	require.True(t, lock.Acquire(0))
	lock.Release()

	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), fmt.Sprintf("%s=%d", childVariable, lock.semaphoreID))
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	var isHeldByChild bool
	_, _ = fmt.Fscan(output, &isHeldByChild)
	require.True(t, isHeldByChild)
	require.False(t, lock.Acquire(10*time.Millisecond))
	require.NoError(t, child.Process.Kill())
	require.True(t, lock.Acquire(time.Minute))
	require.Error(t, child.Wait())
}

func TestDirectoriesOfOneDeviceShareALock(t *testing.T) {
	first, err := Open(t.TempDir())
	require.NoError(t, err)
	second, err := Open(t.TempDir())
	require.NoError(t, err)
	require.Equal(t, first, second)
}
