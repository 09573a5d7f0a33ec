#include "collector/index/index_builder.h"

#include <algorithm>
#include <vector>

namespace flowstitch::collector {
namespace {

bool is_index_current(const IndexBuilder& builder, const IndexLocation& location,
                      std::span<const EpochIdentity> epochs) {
  try {
    const std::optional<IndexFile> file =
        open_index_file(builder.kind, location.get_path(builder.store));
    return file && file->get_version() == builder.kind.version &&
           select_described_epochs(*file, epochs, builder.timing_bounds).size() == epochs.size();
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

// Writes the file unless it is current.
void ensure_index_file(const IndexBuilder& builder, const IndexLocation& location,
                       std::span<const EpochIdentity> epochs,
                       const IndexBuilder::FileWriter& write_file, const std::stop_token& stop) {
  if (is_index_current(builder, location, epochs)) return;
  remove_obsolete_file(builder, location);
  write_file({builder.epoch_us, {epochs.begin(), epochs.end()}, builder.timing_bounds},
             prepare_index_path(builder, location), stop);
  prepare_index_path(builder, location);
}

void remove_epoch_files(const IndexBuilder& builder, std::span<const EpochIdentity> epochs) {
  for (const EpochIdentity& identity : epochs) {
    const IndexLocation location = locate_epoch_file(builder.kind, identity.epoch);
    remove_obsolete_file(builder, location);
    if (unlink(location.get_path(builder.store).c_str()) == 0)
      prepare_index_path(builder, location);
  }
}

void merge_epoch_files(const IndexBuilder& builder, const IndexMetadata& metadata,
                       const std::string& path, const std::stop_token& stop) {
  try {
    std::vector<IndexFile> inputs;
    for (const EpochIdentity& identity : metadata.epochs) {
      inputs.push_back(open_written_index_file(
          builder.kind, locate_epoch_file(builder.kind, identity.epoch).get_path(builder.store)));
    }
    IndexMetadata named = metadata;
    if (std::ranges::count(inputs, kStatedTimingBounds, &IndexFile::get_timing_bounds) ==
        std::ssize(inputs))
      named.timing_bounds = kStatedTimingBounds;
    merge_index_files(builder.kind, inputs, named, path, stop);
  } catch (const CorruptDataError&) {
    remove_epoch_files(builder, metadata.epochs);  // So the next call writes them again.
    throw;
  }
}

}  // namespace

void IndexBuilder::update_epoch(const EpochIdentity& identity, const std::stop_token& stop) const {
  if (!kind.has_epoch_files) return;
  if (kind.is_derived_from_runs &&
      is_index_current(*this, locate_hour_file(kind, identity.epoch), {&identity, 1}))
    return;
  ensure_index_file(*this, locate_epoch_file(kind, identity.epoch), {&identity, 1}, write_file,
                    stop);
}

void IndexBuilder::update_hour(std::span<const EpochIdentity> epochs,
                               const std::stop_token& stop) const {
  const IndexLocation location = locate_hour_file(kind, epochs.front().epoch);
  if (kind.is_derived_from_runs) {
    ensure_index_file(*this, location, epochs, write_file, stop);
    return remove_epoch_files(*this, epochs);
  }
  for (const EpochIdentity& identity : epochs) update_epoch(identity, stop);
  ensure_index_file(*this, location, epochs, std::bind_front(merge_epoch_files, std::cref(*this)),
                    stop);
}

}  // namespace flowstitch::collector
