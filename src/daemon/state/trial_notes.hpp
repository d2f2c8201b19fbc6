// What a router notes of its trials outside the state folder. Nothing inside tells a restored backup from a
// folder that has been moved, or leads to the folder if the configuration no longer does.
//
// One note lies beside the configuration, or in systemd's cache folder, and outlasts a reboot. Another lies
// beside the control socket, which can always be written, and which a snapshot of the disk leaves alone. A
// trial is known by the time at which its fallback was made.
#pragma once

#include <set>

#include "daemon/config/router_config.hpp"

namespace plantain {

class TrialNotes {
 public:
  // Reads them. `file` is the configuration.
  TrialNotes(const std::filesystem::path& file, const RouterConfig& places);

  bool is_empty() const { return settled_ == 0 && open_ == 0; }
  // It was confirmed, or later files were.
  bool is_settled(std::int64_t trial) const { return trial <= settled_; }
  // The one that is still on, or whose undo stands. Zero if none is known.
  std::int64_t open_trial() const { return open_; }
  // Empty unless it is a trial of this very file, since notes are copied, and files share sockets.
  std::filesystem::path folder_of_open_trial() const;
  // Whether the configuration with this hash is the last that was confirmed.
  bool is_confirmed(const std::string& hash) const { return confirmed_.contains(hash); }

  // These log a failure.
  void open(std::int64_t trial, const std::filesystem::path& state_dir);
  // `trial` is zero if only the confirmed configuration has changed.
  void settle(std::int64_t trial, const std::string& confirmed);

 private:
  void close();
  void write() const;

  std::filesystem::path configuration_;
  std::vector<std::filesystem::path> files_;
  std::int64_t settled_ = 0;
  std::int64_t open_ = 0;
  std::filesystem::path tried_file_;
  std::filesystem::path folder_;
  std::set<std::string> confirmed_;  // The notes differ if one is from a backup.
};

}  // namespace plantain
