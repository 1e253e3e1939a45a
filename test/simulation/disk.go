package simulation

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskBytes = 1 << 40

// fileSystem implements vfs.FS in memory. Pebble's own file system in memory copies a whole file at each
// sync, cannot tear a block, and loses writes in the order of a map.
type fileSystem struct {
	// waitForSync blocks the calling task for the duration of a sync outside Pebble.
	waitForSync func()
	isFull      atomic.Bool
	// mutex guards all inodes against Pebble's goroutines, which are not tasks.
	mutex sync.Mutex
	root  *inode
}

func newDisk() *fileSystem {
	created := &fileSystem{root: newDirectory()}
	created.root.children[path.Base(dataDirectory)] = newDirectory()
	created.root.syncChanges()
	return created
}

// copyFiles returns an independent disk with the same contents, synced or not. Pebble's files keep only
// what is synced, because its goroutines write the rest at times that the seed does not control.
func (disk *fileSystem) copyFiles() *fileSystem {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	copied := &fileSystem{root: disk.root.copyTree(map[*inode]*inode{})}
	if database := copied.findInode(databaseDirectory); database != nil {
		database.revertChanges(func() bool { return true })
	}
	return copied
}

// loseUnsyncedWrites keeps or loses each unsynced sector and directory entry. It returns the number lost.
func (disk *fileSystem) loseUnsyncedWrites(random *rand.Rand) (lostCount int) {
	lossProbability := []float64{0.1, 0.5, 1}[random.IntN(3)]
	disk.root.revertChanges(func() bool {
		isLost := random.Float64() < lossProbability
		if isLost {
			lostCount++
		}
		return isLost
	})
	return lostCount
}

// findInode returns nil if name does not exist.
func (disk *fileSystem) findInode(name string) *inode {
	current := disk.root
	for element := range strings.SplitSeq(path.Clean(name), "/") {
		if element != "" && current != nil {
			current = current.children[element]
		}
	}
	return current
}

// useInode calls use under the mutex if name exists.
func (disk *fileSystem) useInode(name string, use func(*inode)) error {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	found := disk.findInode(name)
	if found == nil {
		return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	use(found)
	return nil
}

func (disk *fileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := disk.useInode(path.Dir(name), func(parent *inode) { parent.children[path.Base(name)] = &inode{} }); err != nil {
		return nil, err
	}
	return disk.Open(name)
}

func (disk *fileSystem) Open(name string, _ ...vfs.OpenOption) (opened vfs.File, err error) {
	err = disk.useInode(name, func(found *inode) { opened = &file{disk: disk, inode: found, name: name} })
	return opened, err
}

func (disk *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := disk.Open(name); err == nil {
		return opened, nil
	}
	return disk.Create(name, category)
}

func (disk *fileSystem) OpenDir(name string) (vfs.File, error) { return disk.Open(name) }

func (disk *fileSystem) Link(oldName, newName string) error {
	return disk.useInode(oldName, func(found *inode) { disk.findInode(path.Dir(newName)).children[path.Base(newName)] = found })
}

func (disk *fileSystem) Rename(oldName, newName string) error {
	return disk.useInode(oldName, func(found *inode) {
		delete(disk.findInode(path.Dir(oldName)).children, path.Base(oldName))
		disk.findInode(path.Dir(newName)).children[path.Base(newName)] = found
	})
}

func (disk *fileSystem) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := disk.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return disk.Open(newName)
}

func (disk *fileSystem) Remove(name string) error {
	return disk.useInode(name, func(*inode) { delete(disk.findInode(path.Dir(name)).children, path.Base(name)) })
}

func (disk *fileSystem) RemoveAll(name string) error {
	_ = disk.Remove(name)
	return nil
}

func (disk *fileSystem) MkdirAll(name string, mode fs.FileMode) error {
	if disk.useInode(name, func(*inode) {}) == nil {
		return nil
	}
	if err := disk.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return disk.useInode(path.Dir(name), func(parent *inode) { parent.children[path.Base(name)] = newDirectory() })
}

func (disk *fileSystem) List(name string) (names []string, err error) {
	err = disk.useInode(name, func(found *inode) { names = slices.Sorted(maps.Keys(found.children)) })
	return names, err
}

func (disk *fileSystem) Stat(name string) (vfs.FileInfo, error) {
	opened, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage reports a full disk, on which writes still succeed, as they do within the store's reserve.
func (disk *fileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if disk.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: diskBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes}, nil
}

func (*fileSystem) Lock(string) (io.Closer, error)     { return io.NopCloser(nil), nil }
func (*fileSystem) PathBase(name string) string        { return path.Base(name) }
func (*fileSystem) PathDir(name string) string         { return path.Dir(name) }
func (*fileSystem) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*fileSystem) Unwrap() vfs.FS                     { return nil }
