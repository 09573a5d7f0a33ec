// Publishers on each collector of shard 0 compete for the next revision, some with an outdated
// parent.
#include "collector/revisions/revision_log.h"
#include "common/config/certificate.h"
#include "common/protocol/message.h"
#include "tests/simulation/fiber_store.h"

namespace flowstitch::simulation {
namespace {

// Shows a proposer only its own ballots.
class UnsharedBallotStore final : public ObjectStore {
 public:
  explicit UnsharedBallotStore(ObjectStore& store) : store_(store) {}

  Epoch get_first_served_epoch() override { return store_.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch, Epoch) override { return {}; }
  EpochSnapshotPointer read_local(Epoch epoch) override { return store_.read_local(epoch); }
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override {
    return store_.read_retained(first, last);
  }
  std::vector<StoredObject> read_quorum_objects(Epoch epoch,
                                                const std::vector<ObjectKind>& kinds) override {
    std::vector<StoredObject> objects = store_.read_quorum_objects(epoch, kinds);
    objects.insert(objects.end(), ballots_.begin(), ballots_.end());
    return objects;
  }
  void write_quorum(const StoredObject& object) override {
    if (object.id.kind != ObjectKind::kRevisionBallot) return store_.write_quorum(object);
    ballots_.push_back(object);
  }
  void report_corruption(const ObjectId&) override {}
  std::string get_cache_directory(Epoch epoch) override {
    return store_.get_cache_directory(epoch);
  }

 private:
  ObjectStore& store_;
  std::vector<StoredObject> ballots_;
};

class RevisionPublisher {
 public:
  RevisionPublisher(Cluster& cluster, Process& process) : cluster_(cluster), process_(process) {
    submit_attempt();
  }

 private:
  void submit_attempt() {
    const auto run_attempt = [this] {
      try {
        publish_revision();
      } catch (const UnavailableError&) {
        cluster_.checker.increment_counter("interrupted_publication");
      }
    };
    executor_.submit_task(run_attempt, [this](int64_t) { submit_attempt(); });
  }

  void publish_revision() {
    const uint64_t confirmed_number = agreed_.empty() ? 0 : agreed_.rbegin()->first;
    const collector::RevisionLogHead head = collector::read_revision_log_head(store_);
    if (head.id.number < confirmed_number) {
      add_violation(fmt::format("the log ends at revision {} after {} was agreed", head.id.number,
                                confirmed_number));
    }
    if (head.id.number > 0 && compute_revision_id(newest_) != head.id) {
      newest_ = collector::read_logged_revision(store_, head.id);
      cluster_.checker.increment_counter("recovered_revision");
      check_agreed_revision(newest_);
    }
    if (cluster_.timing.get_epoch(cluster_.scheduler.get_time_us()) >=
        kFirstSimulatedEpoch + kFaultEpochCount)
      return;
    // A restored backup signs offline on its own branch until its number exceeds the cluster's.
    const bool is_restored = backup_ && cluster_.scheduler.draw_boolean(0.2);
    pb::Revision revision = create_child(is_restored ? *backup_ : newest_);
    while (compute_revision_id(revision).number <= head.id.number)
      revision = create_child(revision);
    if (is_restored && cluster_.bug == InjectedBug::kUnnamedAncestors) remove_ancestors(revision);
    if (head.id.number > 0 && cluster_.scheduler.draw_boolean(0.3)) backup_ = newest_;

    UnsharedBallotStore unshared_store(store_);
    ObjectStore& store = cluster_.bug == InjectedBug::kUnsharedBallots
                             ? static_cast<ObjectStore&>(unshared_store)
                             : store_;
    try {
      const RevisionId winner = collector::append_revision(
          store, head, revision, &newest_, cluster_.scheduler.draw_integer(1, INT64_MAX));
      if (winner != compute_revision_id(revision))
        return cluster_.checker.increment_counter("lost_publication");
    } catch (const InputError&) {
      return cluster_.checker.increment_counter("refused_branch");
    }
    cluster_.checker.increment_counter("won_publication");
    check_agreed_revision(newest_ = revision);
  }

  // The file "changes" has a line for this revision and for each ancestor.
  pb::Revision create_child(const pb::Revision& parent) {
    pb::Revision child = parent;
    auto& contents = *child.mutable_contents();
    const std::string change = fmt::format("{}\n", cluster_.scheduler.draw_integer(0, INT64_MAX));
    contents["changes"] += change;
    contents[fmt::format("table-{}", cluster_.scheduler.draw_index(4))] = change;
    pb::RevisionIndex index;
    index.set_number(compute_revision_id(parent).number + 1);
    index.mutable_lineage()->set_agreed_number(index.number());
    if (index.number() > 1) set_parent(parent, index);
    for (const auto& [path, content] : contents)
      (*index.mutable_digests())[path] = compute_digest(content);
    child.set_index(index.SerializeAsString());
    return child;
  }

  static void remove_ancestors(pb::Revision& revision) {
    auto index = parse_proto<pb::RevisionIndex>(revision.index());
    index.mutable_lineage()->clear_ancestors();
    revision.set_index(index.SerializeAsString());
  }

  void check_agreed_revision(const pb::Revision& revision) {
    const auto index = parse_proto<pb::RevisionIndex>(revision.index());
    if (index.digests().size() != revision.contents().size()) {
      return add_violation(fmt::format("revision {} lacks a file", index.number()));
    }
    const std::string& changes = revision.contents().at("changes");
    for (const auto& [number, other] : agreed_) {
      if (number <= index.number() ? changes.starts_with(other) : other.starts_with(changes))
        continue;
      add_violation(
          fmt::format("revisions {} and {} are on different branches", number, index.number()));
    }
    agreed_[index.number()] = changes;
  }

  void add_violation(const std::string& description) {
    cluster_.checker.add_violation(Property::kLinearRevisions, description);
  }

  Cluster& cluster_;
  Process& process_;
  std::map<uint64_t, std::string>& agreed_ = cluster_.agreed_revisions;
  FiberExecutor& executor_ = process_.add_executor(cluster_.timing.epoch_us / 4);
  FiberStore store_{cluster_, process_, executor_};
  pb::Revision newest_;
  std::optional<pb::Revision> backup_;
};

}  // namespace

void start_publisher(Cluster& cluster, Process& process) {
  process.add_component<RevisionPublisher>(cluster, process);
}

}  // namespace flowstitch::simulation
