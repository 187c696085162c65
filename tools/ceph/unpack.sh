#!/usr/bin/env bash
# Unpacks Debian bookworm's Ceph into DIR (220 MB) without installing it. Does nothing the second time.
#
#   unpack.sh DIR
set -euo pipefail

dir=${1:?usage: unpack.sh DIR}
[[ -e $dir/unpacked && -e $dir/usr/bin/ceph-fuse ]] && exit

packages=(
  ceph-{mon,osd,mds,fuse,base,common} radosgw librados2 librgw2
  python3-{rados,ceph-argparse,prettytable,wcwidth}
  libboost-{thread,context,filesystem,iostreams}1.74.0 libnl-{3,route-3}-200
  lib{aio1,daxctl1,fmt9,fuse2,google-perftools4,ibverbs1,kmod2,leveldb1d,lua5.3-0}
  lib{ndctl6,oath0,pmem1,rabbitmq4,rdmacm1,snappy1v5,tcmalloc-minimal4}
)

mkdir -p "$dir"
cd "$dir"
# A fresh machine has no package lists yet.
apt-get download -qq "${packages[@]}" || { apt-get update -qq && apt-get download -qq "${packages[@]}"; }
for package in ./*.deb; do
  dpkg --extract "$package" .
done
rm ./*.deb
touch unpacked
