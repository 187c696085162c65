#!/usr/bin/env bash
# Makes a bucket, waiting for the gateway if it is still starting.
#
#   make-bucket.sh http://IP:7480/BUCKET
set -euo pipefail

url=${1:?usage: make-bucket.sh URL}
curl --silent --fail --noproxy '*' --max-time 30 --retry 60 --retry-delay 1 --retry-all-errors \
  --aws-sigv4 aws:amz:us-east-1:s3 --user test:testtest --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
  --request PUT "$url" || { echo "cannot make the bucket $url" >&2 && exit 1; }
