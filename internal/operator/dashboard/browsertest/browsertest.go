// Package browsertest renders pages in headless Chromium for tests.
package browsertest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// Browser starts one Chromium process per page.
type Browser struct {
	t    testing.TB
	path string
}

// FindBrowser skips the test if Chromium is not installed.
func FindBrowser(t testing.TB) Browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	return Browser{t: t, path: path}
}

// RenderPage returns the document at url after its scripts have run.
func (browser Browser) RenderPage(url string) string {
	command := exec.CommandContext(browser.t.Context(), browser.path, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--user-data-dir="+browser.t.TempDir(),
		"--virtual-time-budget=3000", "--dump-dom", url)
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	page, err := command.Output()
	require.NoError(browser.t, err)
	return string(page)
}
