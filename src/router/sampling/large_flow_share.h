#pragma once

namespace flowstitch::router {

// The share of a full table that may hold large flows whatever their priority. It lowers the
// retained share by up to this share. journal/shedding.md compares other values.
inline constexpr double kDefaultLargeFlowShare = 0.1;

}  // namespace flowstitch::router
