#!/usr/bin/env bash
# Starts, or restarts, one Ceph member: a disk, an S3 gateway on port 7480, and on the first three a monitor.
# Run it for all at once; each returns when its gateway is up. The daemons' pids are in DATA_DIR/*.pid.
# Ceph's own authentication is off, so this is for test networks only.
#
#   member.sh CEPH_DIR DATA_DIR INDEX IP0 IP1...
set -euo pipefail

(($# >= 4)) || { echo "usage: member.sh CEPH_DIR DATA_DIR INDEX IP0 IP1..." >&2 && exit 2; }
mkdir -p "$2"
ceph=$(realpath "$1") data=$(realpath "$2") index=$3 addresses=("${@:4}")
address=${addresses[index]}
libraries=$ceph/usr/lib/$(uname -m)-linux-gnu
cluster_id=11111111-2222-3333-4444-555555555555
printf -v disk_id '%s%012d' "${cluster_id::24}" "$index"
monitor_addresses=("${addresses[@]::3}")
printf -v monitor_hosts 'v2:%s:3300,' "${monitor_addresses[@]}"
copies=${CEPH_COPIES:-${#monitor_addresses[@]}}

export PATH=$ceph/usr/bin:$PATH
export LD_LIBRARY_PATH=$libraries:$libraries/ceph:$ceph/lib/${libraries##*/}
export PYTHONPATH=$ceph/usr/lib/python3/dist-packages
export CEPH_CONF=$data/ceph.conf

cat >"$CEPH_CONF" <<EOF
[global]
fsid = $cluster_id
mon_host = ${monitor_hosts%,}
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_cluster_required = none
auth_service_required = none
auth_client_required = none

# Nothing outside the two folders is used.
run_dir = $data
crash_dir = $data
mon_data = $data/\$name
osd_data = $data/\$name
log_file = $data/\$name.log
pid_file = $data/\$name.pid
mon_cluster_log_to_file = false
plugin_dir = $libraries/ceph
erasure_code_dir = $libraries/ceph/erasure-code
osd_class_dir = $libraries/rados-classes

# Half of the copies are needed, rounded up. They may all lie on one host.
osd_pool_default_size = $copies
osd_crush_chooseleaf_type = 0
osd_pool_default_pg_num = 8
bluestore_block_size = ${CEPH_DISK_SIZE:-4G}
osd_memory_target = 1G

# By default a monitor does not start below 5% of free disk, however large that is.
mon_data_avail_crit = 1

# Far below the usual 5G, so that a test can exceed it.
rgw_max_put_size = ${CEPH_LARGEST_PUT:-64M}

# A run deletes its old state at every commit. By default that space would come back only after two hours.
rgw_gc_obj_min_wait = 5
rgw_gc_processor_period = 10

# Notice a dead member in seconds, and take it back however often it dies.
mon_lease = 2
mon_election_timeout = 2
mon_client_ping_interval = 1
mon_client_ping_timeout = 4
mon_osd_reporter_subtree_level = osd
mon_osd_adjust_heartbeat_grace = false
osd_heartbeat_interval = 1
osd_heartbeat_grace = 4
osd_mon_report_interval = 1
osd_max_markdown_count = 1000
EOF

is_new() { [[ ! -e $data/made ]]; }

if is_new && ((index < 3)); then
  monitors=()
  for member in "${!monitor_addresses[@]}"; do
    monitors+=(--addv "m$member" "[v2:${addresses[member]}:3300]")
  done
  monmaptool --create --fsid "$cluster_id" "${monitors[@]}" "$data/monitors"
  ceph-mon -i "m$index" --mkfs --monmap "$data/monitors"
fi
if ((index < 3)); then ceph-mon -i "m$index"; fi

if is_new; then
  ceph osd new "$disk_id" "$index"
  mkdir "$data/osd.$index"
  ceph-osd -i "$index" --mkfs --osd-uuid "$disk_id"
fi
ceph-osd -i "$index" --public-addr "$address" --cluster-addr "$address"

# One member makes the user, and with it the pools; gateways that started sooner would race for them.
if is_new && ((index == 0)); then
  # With more disks than copies, it takes many placement groups to fill them evenly.
  if ((${#addresses[@]} > copies)); then
    for ((groups = 8; groups < 32 * ${#addresses[@]}; groups *= 2)); do :; done
    ceph osd pool create default.rgw.buckets.data "$groups"
  fi
  radosgw-admin user create --uid test --display-name test --access-key test --secret testtest
  ceph config-key set ready 1
fi
until ceph config-key exists ready; do sleep 1; done
touch "$data/made"
sync --file-system "$data"

radosgw -n "client.rgw$index" --rgw-frontends "beast endpoint=$address:7480"
