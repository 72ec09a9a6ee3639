package signermark

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// statx is replaced in tests.
var statx = unix.Statx

func statOrigin(path string) (Origin, error) {
	var status unix.Statx_t
	if err := statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_MTIME|unix.STATX_SIZE|unix.STATX_BTIME, &status); errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		return statInode(path) // The kernel or a seccomp filter lacks the call.
	} else if err != nil {
		return Origin{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	origin := Origin{inode: status.Ino, isEmpty: status.Size == 0, modificationTime: time.Unix(status.Mtime.Sec, int64(status.Mtime.Nsec))}
	if status.Mask&unix.STATX_BTIME != 0 && status.Btime.Sec != 0 {
		origin.BirthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
	}
	return origin, nil
}
