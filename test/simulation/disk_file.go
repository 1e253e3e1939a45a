package simulation

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is the unit that a power loss keeps or loses whole.
const sectorBytes = 512

// inode is a file, or a directory if children is not nil.
type inode struct {
	children, syncedChildren map[string]*inode

	data                       []byte
	syncedLength, lastWriteEnd int
	// syncedSectors holds the synced contents of overwritten sectors, by offset.
	syncedSectors map[int][]byte
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, syncedChildren: map[string]*inode{}}
}

func (node *inode) syncChanges() {
	node.syncedChildren, node.syncedLength, node.syncedSectors = maps.Clone(node.children), len(node.data), nil
}

func (node *inode) writeData(data []byte, offset int) {
	for start := offset - offset%sectorBytes; offset < node.syncedLength && start < min(offset+len(data), node.syncedLength); start += sectorBytes {
		if node.syncedSectors == nil {
			node.syncedSectors = map[int][]byte{}
		}
		if node.syncedSectors[start] == nil {
			node.syncedSectors[start] = slices.Clone(node.data[start:min(start+sectorBytes, node.syncedLength)])
		}
	}
	node.data = append(node.data, make([]byte, max(offset+len(data)-len(node.data), 0))...)
	node.lastWriteEnd = offset + copy(node.data[offset:], data)
}

// copyTree keeps hard links, through copies.
func (node *inode) copyTree(copies map[*inode]*inode) *inode {
	if copies[node] != nil {
		return copies[node]
	}
	copied := &inode{
		children: maps.Clone(node.children), syncedChildren: maps.Clone(node.syncedChildren),
		data: slices.Clone(node.data), syncedLength: node.syncedLength, lastWriteEnd: node.lastWriteEnd, syncedSectors: maps.Clone(node.syncedSectors),
	}
	copies[node] = copied
	for _, children := range []map[string]*inode{copied.children, copied.syncedChildren} {
		for name, child := range children {
			children[name] = child.copyTree(copies)
		}
	}
	return copied
}

// revertChanges reverts those unsynced changes of a tree for which drawLoss returns true, and syncs the
// rest. The changes of one directory are lost together, since a file system journals them in order.
func (node *inode) revertChanges(drawLoss func() bool) {
	if !maps.Equal(node.children, node.syncedChildren) && drawLoss() {
		node.children = node.syncedChildren
	}
	for _, name := range slices.Sorted(maps.Keys(node.children)) {
		node.children[name].revertChanges(drawLoss)
	}
	for _, offset := range slices.Sorted(maps.Keys(node.syncedSectors)) {
		if drawLoss() {
			copy(node.data[offset:], node.syncedSectors[offset])
		}
	}
	length := node.syncedLength
	for offset := length; offset < len(node.data); offset += sectorBytes - offset%sectorBytes {
		if end := min(offset+sectorBytes-offset%sectorBytes, len(node.data)); drawLoss() {
			clear(node.data[offset:end])
		} else {
			length = end
		}
	}
	node.data = node.data[:length]
	node.syncChanges()
}

// file implements vfs.File.
type file struct {
	disk   *fileSystem
	inode  *inode
	name   string
	offset int64
}

func (file *file) ReadAt(buffer []byte, offset int64) (int, error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	count := copy(buffer, file.inode.data[min(int(offset), len(file.inode.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (file *file) Read(buffer []byte) (int, error) {
	count, err := file.ReadAt(buffer, file.offset)
	if file.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (file *file) WriteAt(data []byte, offset int64) (int, error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	file.inode.writeData(data, int(offset))
	return len(data), nil
}

func (file *file) Write(data []byte) (int, error) {
	file.offset += int64(len(data))
	return file.WriteAt(data, file.offset-int64(len(data)))
}

func (file *file) Sync() error {
	if strings.HasPrefix(file.name, walDirectory) || strings.HasPrefix(file.name, filesDirectory) {
		file.disk.waitForSync()
	}
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	file.inode.syncChanges()
	return nil
}

func (file *file) Stat() (vfs.FileInfo, error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	info := fileInfo{name: path.Base(file.name), sizeBytes: int64(len(file.inode.data))}
	if file.inode.children != nil {
		info.mode = fs.ModeDir
	}
	return info, nil
}

func (file *file) SyncData() error           { return file.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }
func (*file) Close() error                   { return nil }

// fileInfo implements vfs.FileInfo.
type fileInfo struct {
	name      string
	sizeBytes int64
	mode      fs.FileMode
}

func (info fileInfo) Name() string      { return info.name }
func (info fileInfo) Size() int64       { return info.sizeBytes }
func (info fileInfo) Mode() fs.FileMode { return info.mode }
func (info fileInfo) IsDir() bool       { return info.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return startTime }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
