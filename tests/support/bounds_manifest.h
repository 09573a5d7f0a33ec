#pragma once

#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object.h"
#include "common/protocol/timing_bounds.h"

namespace flowstitch {

// A manifest that states only the bounds in `timing`.
inline StoredObject make_bounds_manifest(Epoch epoch, const Timing& timing, RouterId router = 0) {
  pb::Manifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.set_timing_bounds(pack_timing_bounds(timing));
  return {{epoch, ObjectKind::kManifest, router, 99}, SharedBytes(manifest.SerializeAsString())};
}

}  // namespace flowstitch
