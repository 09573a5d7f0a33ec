// Attaches a pair of eBPF programs to the tc hooks of an interface.
#pragma once

#include <array>
#include <memory>

namespace flowstitch::router {

// Descriptors of the egress and the ingress program. The egress program is attached first and
// detached last, because without it every arrival looks discarded.
using FilterPrograms = std::array<int, 2>;

// Destruction detaches the programs.
class FilterAttachment {
 public:
  virtual ~FilterAttachment() = default;

  // False once another program has removed or replaced one of the filters.
  virtual bool is_attached() const = 0;
};

// Uses tcx, which Linux has from 6.6 on, and whose hooks take half the time. Returns nullptr if the
// kernel refuses.
std::unique_ptr<FilterAttachment> attach_tcx_filters(int interface_index,
                                                     const FilterPrograms& programs);

// Uses the clsact qdisc, and replaces the filters that an earlier process left. Throws Error.
std::unique_ptr<FilterAttachment> attach_classic_filters(int interface_index,
                                                         const FilterPrograms& programs);

}  // namespace flowstitch::router
