#pragma once

#include <array>
#include <span>
#include <string>

#include "collector/runs/block_format.h"

namespace flowstitch::collector {

using EncodedGroups = std::array<std::string, kColumnGroupCount>;

// `rows` are 1 to kRunBlockRowCount sorted rows of one IP version.
EncodedGroups encode_run_block(std::span<const RunRow* const> rows, const EncodingOptions& options);

}  // namespace flowstitch::collector
