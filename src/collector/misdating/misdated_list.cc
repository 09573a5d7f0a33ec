#include "collector/misdating/misdated_list.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <vector>

#include "common/base/error.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr std::string_view kListHeader = "flowstitch misdated 1\n";

}  // namespace

std::set<ObjectId> read_misdated_ids(const EpochSnapshot& snapshot) {
  const auto get_kind = [](const StoredObject& object) { return object.id.kind; };
  std::map<ObjectId, std::vector<ObjectId>> ids_by_list;
  std::set<ObjectId> ids;
  for (const StoredObject& list :
       std::ranges::equal_range(snapshot.objects, ObjectKind::kMisdatedList, {}, get_kind)) {
    const std::string_view content = list.content.view();
    if (!content.starts_with(kListHeader)) {
      throw Error("{} is not a misdated list of version 1", format_object_id(list.id));
    }
    for (const ObjectId& id : decode_object_ids(content.substr(kListHeader.size()))) {
      if (id.kind == ObjectKind::kMisdatedList) ids.insert(id);
      ids_by_list[list.id].push_back(id);
    }
  }
  for (const auto& [list_id, listed_ids] : ids_by_list) {
    if (!ids.contains(list_id)) ids.insert(listed_ids.begin(), listed_ids.end());
  }
  return ids;
}

}  // namespace flowstitch::collector
