#include "daemon/state/trial_notes.hpp"

#include <spdlog/spdlog.h>

#include <fstream>
#include <iomanip>
#include <sstream>

#include "common/input/text_file.hpp"

namespace plantain {

namespace fs = std::filesystem;

TrialNotes::TrialNotes(const fs::path& file, const RouterConfig& places) : configuration_(file) {
  const char* cache = std::getenv("CACHE_DIRECTORY");
  files_.emplace_back((cache != nullptr ? cache / file.filename() : file).native() + ".trial");
  if (!places.control_socket.empty()) files_.emplace_back(places.control_socket.native() + ".settled");
  for (const fs::path& note : files_) {
    std::int64_t settled = 0;
    std::int64_t open = 0;
    fs::path tried_file;
    fs::path folder;
    std::string confirmed;
    if (!(std::ifstream(note) >> settled >> open >> tried_file >> folder >> std::quoted(confirmed))) continue;
    confirmed_.insert(confirmed);
    settled_ = std::max(settled_, settled);
    if (open <= open_) continue;
    open_ = open;
    tried_file_ = tried_file;
    folder_ = folder;
  }
  if (is_settled(open_)) close();
}

fs::path TrialNotes::folder_of_open_trial() const {
  std::error_code absent;
  return fs::equivalent(tried_file_, configuration_, absent) ? folder_ : "";
}

void TrialNotes::open(std::int64_t trial, const fs::path& state_dir) {
  settled_ = std::min(settled_, trial - 1);  // The clock may have been set back.
  open_ = trial;
  tried_file_ = configuration_;
  folder_ = state_dir;
  write();
}

void TrialNotes::settle(std::int64_t trial, const std::string& confirmed) {
  if (is_settled(trial) && confirmed_ == std::set{confirmed}) return;
  if (!is_settled(trial)) {
    settled_ = std::max(trial, open_);
    close();
  }
  confirmed_ = {confirmed};
  write();
}

void TrialNotes::close() {
  open_ = 0;
  tried_file_.clear();
  folder_.clear();
}

void TrialNotes::write() const {
  std::ostringstream text;
  text << settled_ << ' ' << open_ << ' ' << tried_file_ << ' ' << folder_ << ' '
       << std::quoted(confirmed_.size() == 1 ? *confirmed_.begin() : "") << '\n';
  for (const fs::path& note : files_) {
    try {
      write_text_file(note, text.str(), Readers::kOwnerOnly, Outlasts::kPowerCut);
    } catch (const std::system_error& error) {
      std::error_code unusable;
      fs::remove(note, unusable);  // It is out of date, and a full disk still allows this.
      spdlog::warn("a copy of the state folder may not undo a trial: {}", error.what());
    }
  }
}

}  // namespace plantain
