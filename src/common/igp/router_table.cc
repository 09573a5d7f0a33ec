#include "common/igp/router_table.h"

#include "common/base/error.h"
#include "common/formats/csv_field.h"
#include "common/formats/router_index.h"
#include "common/formats/table_reader.h"

namespace flowstitch {

std::string_view get_igp_keyword(Igp igp) { return igp == Igp::kOspf ? "ospf" : "isis"; }

std::string get_router_table_name(Igp igp) {
  return fmt::format("{}-routers.csv", get_igp_keyword(igp));
}

IgpRouterMap read_router_map(Igp igp, const std::string& path,
                             const std::vector<std::string>& router_names) {
  enum Column : size_t { kRouter, kRouterId };
  const TableSchema schema{
      {{"router", {"name"}},
       igp == Igp::kOspf
           ? TableColumn{"router_id", {"ospf_router_id", "id"}}
           : TableColumn{"system_id", {"router_id", "isis_system_id", "sysid", "net", "id"}}}};
  const RouterIndex index(router_names);
  IgpRouterMap routers;
  read_table(path, schema, [&](const TableRow& row) {
    const RouterId router = index.get_router_id(row.get_text(kRouter));
    if (routers.emplace(parse_router_id(igp, row.get_text(kRouterId)), router).first->second !=
        router) {
      throw InputError("id {} belongs to two routers", row.get_text(kRouterId));
    }
  });
  if (routers.empty()) throw InputError("{} lists no routers", path);
  return routers;
}

std::string format_router_table(Igp igp, const std::map<IgpId, std::string>& router_names) {
  std::string text = igp == Igp::kOspf ? "router,router_id\n" : "router,system_id\n";
  for (const auto& [id, name] : router_names)
    text += fmt::format("{},{}\n", format_csv_field(name), format_router_id(igp, id));
  return text;
}

}  // namespace flowstitch
