#!/usr/bin/env bash
# Usage: pack-image.sh ARCH OUT. For `make image`: turns OUT's static package into an OCI image layout, in one tar file.
# shellcheck source=packaging/release.sh
source "$(dirname "$0")/release.sh"
arch=$1 stem=$(realpath "$2")/driftway-audit-$version-$1
name=localhost/driftway-audit:$version home=/etc/driftway-audit user=65532
cd "$work"

mkdir -p root/{usr/local,etc/ssl/certs} "root$home" image/blobs/sha256
tar -xf "$stem.tar.gz" -C root/usr/local bin share
# Mozilla's roots as Debian ships them, and not this machine's bundle, to which its owner may have added.
awk 1 /usr/share/ca-certificates/mozilla/*.crt >root/etc/ssl/certs/ca-certificates.crt
echo "driftway-audit:x:$user:$user::$home:/nonexistent" >root/etc/passwd
echo "driftway-audit:x:$user:" >root/etc/group
pack -f layer.tar -C root --exclude="${home#/}" etc usr
pack -f own.tar -C root --owner=$user --group=$user "${home#/}"
tar --concatenate -f layer.tar own.tar

# blob KIND: stores standard input, and prints its descriptor.
blob() {
  cat >draft
  local digest
  digest=$(sha256sum <draft | cut -c-64)
  jq -nc --arg kind "$1" --arg digest "$digest" --argjson size "$(stat -c %s draft)" \
    '{mediaType: "application/vnd.oci.image.\($kind)", digest: "sha256:\($digest)", $size}'
  mv draft "image/blobs/sha256/$digest"
}
json() {
  jq -nc --arg arch "$arch" --arg name "$name" --arg version "$version" --arg home "$home" --arg user "$user" "$@"
}

layer=$(gzip --no-name <layer.tar | blob layer.v1.tar+gzip)
# shellcheck disable=SC2016 # The variables in single quotes are jq's.
{
  config=$(json --arg unpacked "$(sha256sum <layer.tar | cut -c-64)" '{
    created: (env.SOURCE_DATE_EPOCH | tonumber | todate), architecture: $arch, os: "linux",
    rootfs: {type: "layers", diff_ids: ["sha256:\($unpacked)"]},
    config: {
      Entrypoint: ["driftway-audit"], Cmd: ["node"], User: "\($user):\($user)", WorkingDir: $home, Volumes: {($home): {}},
      Env: ["PATH=/usr/local/bin", "HOME=\($home)"], ExposedPorts: {"7400/tcp": {}, "7400/udp": {}, "7401/tcp": {}},
      Labels: {"org.opencontainers.image.title": "Driftway Audit", "org.opencontainers.image.version": $version}}}' |
    blob config.v1+json)
  parts=(--argjson config "$config" --argjson layer "$layer")
  manifest=$(json "${parts[@]}" \
    '{schemaVersion: 2, mediaType: "application/vnd.oci.image.manifest.v1+json", $config, layers: [$layer]}' |
    blob manifest.v1+json)
  json --argjson manifest "$manifest" '{schemaVersion: 2, mediaType: "application/vnd.oci.image.index.v1+json",
    manifests: [$manifest + {platform: {architecture: $arch, os: "linux"},
                             annotations: {"org.opencontainers.image.ref.name": $name, "io.containerd.image.name": $name}}]}' \
    >image/index.json
  # The layout allows other files. `docker load` reads this one.
  json "${parts[@]}" 'def file: "blobs/" + (.digest | sub(":"; "/"));
    [{Config: ($config | file), RepoTags: [$name], Layers: [$layer | file]}]' >image/manifest.json
}
echo '{"imageLayoutVersion":"1.0.0"}' >image/oci-layout
pack -f "$stem.oci.tar" -C image blobs index.json manifest.json oci-layout
echo "Made $stem.oci.tar"
