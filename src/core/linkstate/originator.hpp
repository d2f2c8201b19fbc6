// Writes this router's own advertisements and chooses their sequence numbers (rules R2, R3, R5, R8, and
// R11 to R16).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>
#include <vector>

#include "core/linkstate/lsdb.hpp"
#include "core/linkstate/prefix_layout.hpp"
#include "core/linkstate/settings.hpp"
#include "core/linkstate/shell.hpp"
#include "core/wire/accusations.hpp"
#include "core/wire/down_links.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class Originator {
 public:
  // `database` holds what was last originated.
  Originator(RouterId self, SequenceHints hints, const Lsdb& database, LinkStateShell& shell);

  // `restarting` are the links that are out only until their new sessions are up.
  void describe_links(const RouterSettings& settings, std::span<const AdvertLink> links,
                      std::span<const AdvertLink> restarting = {}, std::span<const DownLink> down = {});
  // For the next description of the links.
  void set_returning(bool is_returning) { is_returning_ = is_returning; }
  void set_self_drained(bool is_on) { is_self_drained_ = is_on; }
  void set_accusations(std::vector<Accusation> accusations);
  void describe_labels(std::span<const PortSettings> ports);
  // Replaces the notes of one type: items for which the links' parts have no room. Each must fit a part.
  void describe_notes(std::uint8_t type, std::vector<AdvertItem> notes);
  void describe_load(AdvertContent content);
  const GroupStates& group_states() const { return states_; }
  void describe_groups(const GroupStates& states);
  // The generation stays open until all that is learnt before close_generation() has been laid out, in both
  // families.
  void open_generation();
  void close_generation(IpFamily family) { closing_.insert(family); }
  // Changes to it take effect as lay_out_some_prefixes() is called, until is_laying_out() is false.
  PrefixLayout& prefixes() { return layout_; }
  void lay_out_some_prefixes();
  bool is_laying_out() const { return layout_.has_work() || !closing_.empty(); }
  // Someone holds a copy of our own that is newer than ours: from an earlier life, or from a twin.
  void challenge(AdvertKey key, Sequence sequence);

  // The advertisements to store and flood now.
  std::vector<Advert> take_due(Instant now);
  bool has_news_waiting() const { return !changed_.empty(); }
  // Whether what waits would reconnect a router. If not, it can leave on a beat and needs no wake-up.
  void hurry(bool hurried) { hurried_ = hurried; }
  Instant next_wake() const;

  bool is_idle() const {
    return changed_.empty() && challenged_.empty() && !is_laying_out() && open_.empty();
  }
  bool has_duplicate_id(Instant now) const;

 private:
  AdvertContent content_of(std::uint16_t part) const;
  void describe(std::uint16_t part, AdvertContent content);
  bool is_emptied(std::uint16_t part, const AdvertContent& content) const;
  void answer_challenges(Instant now);
  void leap_over(Sequence other);
  Sequence next_sequence(std::uint16_t part);
  void announce_prefixes(std::uint16_t part, AdvertContent& content) const;
  void announce_prefixes();
  Bytes stated_aggregates() const;
  void join_runs();
  std::vector<std::pair<std::uint16_t, Sequence>> number_changed_parts();

  RouterId self_;
  const Lsdb& database_;
  LinkStateShell& shell_;

  Sequence sequence_;
  std::uint64_t reserved_ = 0;
  absl::btree_map<std::uint16_t, AdvertContent> changed_;
  absl::btree_set<std::uint16_t> gaining_;  // Of those, the ones that gain a prefix,
  absl::btree_set<std::uint16_t> losing_;   // and that lose one.
  PrefixLayout layout_;
  absl::btree_map<std::uint8_t, std::vector<std::uint16_t>> note_parts_;  // By type. The layout lends them.
  std::uint64_t checksum_ = 0;  // Of the prefixes that have been laid out.
  bool has_several_prefix_parts_ = false;
  Instant join_runs_at_ = kNever;
  GroupStates states_;
  absl::btree_set<IpFamily> open_;
  absl::btree_set<IpFamily> closing_;
  bool is_returning_ = false;
  bool is_self_drained_ = false;
  std::vector<Accusation> accusations_;
  bool urgent_ = false;
  bool hurried_ = false;
  Instant last_good_news_ = Instant::min();

  absl::btree_map<std::uint16_t, Sequence> challenged_;  // The newest that others hold, by part.
  absl::btree_map<std::uint16_t, Sequence> to_outdo_;    // Those that are being answered.
  int leaps_in_a_row_ = 0;
  Instant last_leap_ = Instant::min();
};

}  // namespace plantain
