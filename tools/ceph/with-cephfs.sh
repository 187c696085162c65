#!/usr/bin/env bash
# Runs a command beside a fresh CephFS on loopback, which CLIENTS clients have mounted with ceph-fuse. Needs root.
#
#   with-cephfs.sh CLIENTS COMMAND...
#
# The command gets in RANVIER_TEST_CEPHFS a folder with the mounts 0/, 1/, ... and each client's pid in 0.pid, 1.pid, ...
# A client that is stopped with SIGSTOP looks to the others like a machine that is frozen or cut off.
# The program `ceph` is on the command's PATH.
set -euo pipefail

(($# >= 2)) || { echo "usage: with-cephfs.sh CLIENTS COMMAND..." >&2 && exit 2; }
here=$(dirname "$(realpath "$0")")
# The mounts and the daemons end with these namespaces, whatever happens.
[[ -v RANVIER_TEST_CEPH ]] ||
  exec unshare --mount --pid --fork --kill-child --mount-proc "$here/with-ceph.sh" "$here/with-cephfs.sh" "$@"

ceph=$(realpath "$here/../../target/ceph")
libraries=$ceph/usr/lib/$(uname -m)-linux-gnu
programs=$RANVIER_TEST_CEPH/bin
mkdir "$programs"
for program in ceph ceph-mds ceph-fuse; do
  cat >"$programs/$program" <<END
#!/bin/sh
export LD_LIBRARY_PATH=$libraries:$libraries/ceph:$ceph/lib/${libraries##*/}
export PYTHONPATH=$ceph/usr/lib/python3/dist-packages CEPH_CONF=$RANVIER_TEST_CEPH/0/ceph.conf
exec $ceph/usr/bin/$program "\$@"
END
  chmod +x "$programs/$program"
done
export PATH=$programs:$PATH

ceph osd pool create metadata
ceph osd pool create data
ceph fs new ranvier metadata data
ceph-mds -i a
until ceph mds stat | grep --quiet up:active; do sleep 1; done

RANVIER_TEST_CEPHFS=$(mktemp --directory)
export RANVIER_TEST_CEPHFS
unmount() {
  umount --lazy "$RANVIER_TEST_CEPHFS"/*/ || true
  rm -rf --one-file-system "$RANVIER_TEST_CEPHFS"
}
trap unmount EXIT
for ((client = 0; client < $1; client++)); do
  mount=$RANVIER_TEST_CEPHFS/$client
  mkdir "$mount"
  ceph-fuse -f --name "client.$client" --client_reconnect_stale=true "$mount" &
  echo $! >"$mount.pid"
  until mountpoint --quiet "$mount"; do
    # Ends the script if the mount was refused.
    kill -0 $!
    sleep 0.2
  done
done
"${@:2}"
