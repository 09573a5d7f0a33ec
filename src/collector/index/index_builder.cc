#include "collector/index/index_builder.h"

#include <vector>

namespace flowstitch::collector {
namespace {

bool is_index_current(const IndexBuilder& builder, const IndexLocation& location,
                      std::span<const EpochIdentity> epochs) {
  try {
    const std::optional<IndexFile> file =
        open_index_file(builder.kind, location.get_path(builder.store));
    return file && file->select_described(epochs, builder.timing_bounds).size() == epochs.size();
  } catch (const CorruptDataError&) {
    return false;
  }
}

// Creates the directory, and makes retention measure it again.
std::string prepare_index_path(const IndexBuilder& builder, const IndexLocation& location) {
  builder.store.get_cache_directory(location.directory_epoch);
  return location.get_path(builder.store);
}

void remove_obsolete_file(const IndexBuilder& builder, IndexLocation location) {
  if (builder.kind.obsolete_name == nullptr) return;
  location.name.replace(location.name.find(builder.kind.name), std::string::npos,
                        builder.kind.obsolete_name);
  unlink(location.get_path(builder.store).c_str());
}

void ensure_epoch_file(const IndexBuilder& builder, const EpochIdentity& identity,
                       const std::stop_token& stop) {
  const IndexLocation location = locate_epoch_file(builder.kind, identity.epoch);
  if (is_index_current(builder, location, {&identity, 1})) return;
  remove_obsolete_file(builder, location);
  builder.write_epoch_file({builder.epoch_us, {identity}, builder.timing_bounds},
                           prepare_index_path(builder, location), stop);
  prepare_index_path(builder, location);
}

}  // namespace

void IndexBuilder::update_epoch(const EpochIdentity& identity, const std::stop_token& stop) const {
  if (kind.keeps_epoch_files ||
      !is_index_current(*this, locate_hour_file(kind, identity.epoch), {&identity, 1})) {
    ensure_epoch_file(*this, identity, stop);
  }
}

void IndexBuilder::update_hour(std::span<const EpochIdentity> epochs,
                               const std::stop_token& stop) const {
  const auto remove_epoch_files = [&] {
    for (const EpochIdentity& identity : epochs) {
      const IndexLocation location = locate_epoch_file(kind, identity.epoch);
      if (unlink(location.get_path(store).c_str()) == 0) prepare_index_path(*this, location);
    }
  };
  const IndexLocation location = locate_hour_file(kind, epochs.front().epoch);
  if (!is_index_current(*this, location, epochs)) {
    remove_obsolete_file(*this, location);
    std::vector<IndexFile> inputs;
    for (const EpochIdentity& identity : epochs) {
      ensure_epoch_file(*this, identity, stop);
      inputs.push_back(
          open_written_index_file(kind, locate_epoch_file(kind, identity.epoch).get_path(store)));
    }
    try {
      merge_index_files(kind, inputs, {epoch_us, {epochs.begin(), epochs.end()}, timing_bounds},
                        prepare_index_path(*this, location), stop);
    } catch (const CorruptDataError&) {
      remove_epoch_files();  // So the next call writes them again.
      throw;
    }
    prepare_index_path(*this, location);
  }
  if (!kind.keeps_epoch_files) remove_epoch_files();
}

}  // namespace flowstitch::collector
