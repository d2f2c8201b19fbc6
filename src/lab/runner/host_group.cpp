#include "lab/runner/host_group.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "common/base/parallel.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "daemon/process/http_server.hpp"
#include "lab/check/run_files.hpp"
#include "lab/check/run_folder.hpp"
#include "lab/runner/cold_start.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

// In the order in which they are stored. A folder without the last is left out of the run.
constexpr std::array kGatheredFiles{kRunFile, kPackedFile, kHostFile};
constexpr std::size_t kLargestGatheredFile = 1024 * kMebibyte;
constexpr unsigned kFetchesAtOnce = 16;
constexpr Duration kTimeToAnswer = 1s;
constexpr Duration kTimeForAPiece = 8s;
constexpr Duration kShortestAskingInterval = 50ms;
constexpr Duration kAskingIntervalPerHost = 2ms;
// For measuring idle routers. A few questions more, and every host knows.
constexpr Duration kNoticeOfZero = 2s;
constexpr int kQuestionsToSpare = 4;
constexpr int kClockSamples = 5;

std::string identity_of(const Scenario& scenario, const std::vector<LabHost>& hosts) {
  std::string text = "plantain lab " PLANTAIN_VERSION " " + scenario_digest(scenario);
  for (const LabHost& host : hosts)
    text += fmt::format(" {} {} {}", to_string(host.first), host.cores.value_or(0), host.mbit.value_or(0));
  return text;
}

bool is_gathered(const fs::path& folder) {
  return std::ranges::all_of(kGatheredFiles, [&](const char* name) { return fs::exists(folder / name); });
}

}  // namespace

HostGroup::HostGroup(const Scenario& scenario, std::vector<LabHost> hosts, std::size_t own_index,
                     const SharedKey& key, fs::path out, Duration patience)
    : hosts_(std::move(hosts)),
      own_(own_index),
      out_(std::move(out)),
      duration_(scenario.duration),
      patience_(patience),
      interval_(std::max<Duration>(kShortestAskingInterval, std::ssize(hosts_) * kAskingIntervalPerHost)),
      seal_(key, identity_of(scenario, hosts_)),
      listener_(bind_tcp(hosts_[own_].first)),
      stages_(hosts_.size()),
      awaits_verdict_(hosts_.size()) {
  // Only this keeps a second lab from the port.
  checked(::listen(listener_.get(), SOMAXCONN), "cannot listen on TCP " + to_string(hosts_[own_].first));
}

fs::path HostGroup::folder_of(std::size_t host) const { return out_ / fmt::format("host-{}", host); }

void HostGroup::enter(LabStage stage) {
  const std::scoped_lock lock(mutex_);
  stages_[own_] = stage;
  judge_answered_ = now();
  if (server_) return;
  server_.emplace(listener_, "\n", [this](const StreamRequest& request) { return answer(request); });
  asker_ = std::jthread([this](const std::stop_token& stop) { keep_asking(stop); });
}

std::string HostGroup::answer(const StreamRequest& request) {
  const std::optional<LabQuestion> question = seal_.read_question(request.text);
  if (!question || question->host >= hosts_.size() || question->file > kGatheredFiles.size()) return "";
  std::unique_lock lock(mutex_);
  if (question->host != own_) stages_[question->host] = question->stage;
  if (verdict_ != LabAnswer::kNoVerdict) awaits_verdict_[question->host] = false;
  LabAnswer answer{question->nonce, stages_[own_], are_all_here_,
                   zero_ == kNever ? Duration::max() : zero_ - now(), verdict_};
  lock.unlock();

  Bytes piece;
  if (question->file > 0 && answer.stage == LabStage::kFinished && is_gathered(folder_of(own_))) {
    std::ifstream file(folder_of(own_) / kGatheredFiles.at(question->file - 1), std::ios::binary);
    piece.resize(LabAnswer::kLongestPiece);
    file.seekg(static_cast<std::streamoff>(question->offset));
    file.read(reinterpret_cast<char*>(piece.data()), std::ssize(piece));
    if (!file && !file.eof()) return "";
    piece.resize(answer.piece_bytes = file.gcount());
  }
  const Bytes sealed = seal_.sealed(bytes_of(answer), piece);
  return {sealed.begin(), sealed.end()};
}

// Nobody asks anything between time 0 and the end.
void HostGroup::keep_asking(const std::stop_token& stop) {
  for (std::size_t other = own_; !stop.stop_requested(); std::this_thread::sleep_for(interval_)) {
    std::unique_lock lock(mutex_);
    const bool is_finished = stages_[own_] == LabStage::kFinished;
    if (own_ == 0 && zero_ == kNever) {
      const auto all_are = [&](LabStage least) {
        return std::ranges::all_of(
            stages_, [&](LabStage stage) { return stage == least || stage == LabStage::kConverged; });
      };
      are_all_here_ |= all_are(LabStage::kPresent);
      if (all_are(LabStage::kConverged)) zero_ = now() + kNoticeOfZero + kQuestionsToSpare * interval_;
    }
    const bool lacks_zero = zero_ == kNever && !is_finished;
    lock.unlock();
    const bool judge_answered = own_ != 0 && (lacks_zero || is_finished) && consult(0);
    other = (other + 1) % hosts_.size();
    if (lacks_zero && !judge_answered && other != own_) consult(other);
  }
}

// As in NTP, the fastest round trip gives the time.
bool HostGroup::consult(std::size_t host) {
  std::unique_lock lock(mutex_);
  const LabQuestion question{.host = own_, .stage = stages_[own_]};
  const bool lacks_zero = zero_ == kNever;
  lock.unlock();
  auto best = seal_.ask(hosts_[host].first, question, kTimeToAnswer);
  if (!best) return false;
  const bool tells_zero = lacks_zero && best->answer.until_zero != Duration::max();
  for (int sample = 0; tells_zero && sample < kClockSamples; ++sample) {
    const auto next = seal_.ask(hosts_[host].first, question, kTimeToAnswer);
    if (!next || next->answer.until_zero == Duration::max()) break;
    if (next->answered - next->asked < best->answered - best->asked) best = next;
  }
  lock.lock();
  if (tells_zero) zero_ = best->asked + (best->answered - best->asked) / 2 + best->answer.until_zero;
  if (host != 0) return true;
  // Host 0 came back to its finished folder, and knows only that the run is over.
  if (zero_ == kNever && best->answer.stage == LabStage::kFinished) zero_ = now() - duration_;
  are_all_here_ |= best->answer.are_all_here != 0;
  verdict_ = std::min(verdict_, best->answer.verdict);
  judge_answered_ = now();
  return true;
}

bool HostGroup::await(const Interruption& interruption, const std::function<bool()>& is_done,
                      const std::function<Instant()>& deadline) {
  for (;; interruption.sleep_until(now() + 10ms)) {
    const std::scoped_lock lock(mutex_);
    if (is_done()) return true;
    if (now() >= deadline()) return false;
  }
}

std::string HostGroup::who_is_not(LabStage stage) const {
  if (own_ != 0) return "host 0";
  const std::scoped_lock lock(mutex_);
  std::vector<std::size_t> missing;
  for (std::size_t host = 0; host < hosts_.size(); ++host) {
    if (stages_[host] < stage || stages_[host] == LabStage::kFinished) missing.push_back(host);
  }
  return fmt::format("hosts [{}]", fmt::join(missing, ", "));
}

Instant HostGroup::assemble(const Interruption& interruption) {
  enter(LabStage::kPresent);
  fmt::print(stderr, "Waiting for the other hosts\n");
  const Instant began = now();
  const auto deadline = [&] { return (own_ == 0 ? began : judge_answered_) + patience_; };
  if (!await(
          interruption, [&] { return are_all_here_ || zero_ != kNever; }, deadline)) {
    throw std::runtime_error(
        fmt::format("no word from {}; all need the same release, scenario, list of hosts and keys",
                    who_is_not(LabStage::kPresent)));
  }
  const std::scoped_lock lock(mutex_);
  for (std::size_t host = 0; zero_ == kNever && host < hosts_.size(); ++host) {
    if (is_gathered(folder_of(host))) throw InputError(folder_of(host), "it already holds a run");
  }
  return zero_;
}

Instant HostGroup::agree_on_zero(const Interruption& interruption) {
  enter(LabStage::kConverged);
  const Instant began = now();
  const auto deadline = [&] { return (own_ == 0 ? began + kLongestColdStart : judge_answered_) + patience_; };
  if (!await(
          interruption, [&] { return zero_ != kNever; }, deadline))
    throw std::runtime_error(who_is_not(LabStage::kConverged) + " fell silent before time 0");
  const std::scoped_lock lock(mutex_);
  return zero_;
}

// False if the host should be asked again.
bool HostGroup::fetch(std::size_t host) const {
  const fs::path folder = folder_of(host);
  std::array<std::string, kGatheredFiles.size()> files;
  for (std::size_t file = 0; file < files.size(); ++file) {
    for (bool has_more = true; has_more;) {
      const LabQuestion question{
          .host = own_, .stage = LabStage::kFinished, .file = file + 1, .offset = files.at(file).size()};
      const auto reply =
          seal_.ask(hosts_[host].first, question, file == 0 ? 2 * kTimeToAnswer : kTimeForAPiece);
      if (!reply || reply->answer.stage != LabStage::kFinished) return false;
      // Hosts may share a disk, and one that came back after the end has nothing.
      if (is_gathered(folder) || (file == 0 && reply->piece.empty())) return true;
      if (question.offset + reply->piece.size() > kLargestGatheredFile)
        throw std::runtime_error(
            fmt::format("host {}'s traces exceed 1 GiB; trace a smaller share of the packets", host));
      files.at(file) += reply->piece;
      has_more = reply->piece.size() == LabAnswer::kLongestPiece;
    }
    if (files.at(file).empty()) return false;
  }
  if (!fs::exists(folder / kRunFile)) {
    for (const char* name : kGatheredFiles) refuse_replacing(folder / name);
  }
  fs::create_directories(folder);
  for (std::size_t file = 0; file < files.size(); ++file)
    write_text_file(folder / kGatheredFiles.at(file), files.at(file), Readers::kEveryone,
                    Outlasts::kPowerCut);
  return true;
}

void HostGroup::gather() {
  fmt::print(stderr, "Gathering the traces\n");
  std::vector<std::size_t> pending;
  for (std::size_t host = 1; host < hosts_.size(); ++host) pending.push_back(host);
  for (Instant progress = now(); !pending.empty() && now() < progress + patience_;) {
    std::this_thread::sleep_for(interval_);
    in_parallel(kFetchesAtOnce, pending.size(), [&](unsigned, std::size_t place) {
      if (!fetch(pending[place])) return;
      const std::scoped_lock lock(mutex_);
      awaits_verdict_[std::exchange(pending[place], 0)] = true;
    });
    if (std::erase(pending, 0) > 0) progress = now();
  }
  if (!pending.empty()) fmt::print(stderr, "Gave up on hosts [{}]\n", fmt::join(pending, ", "));
}

// The others keep their traces on offer until the verdict, in case host 0 is lost while it judges.
int HostGroup::conclude(const std::function<int()>& judge) {
  enter(LabStage::kFinished);
  if (own_ == 0) gather();
  const std::uint64_t own_verdict = own_ == 0 ? judge() : LabAnswer::kNoVerdict;
  const Interruption interruption;
  std::unique_lock lock(mutex_);
  verdict_ = std::min(verdict_, own_verdict);
  lock.unlock();
  if (own_ != 0) fmt::print(stderr, "Waiting for host 0 to fetch and judge the traces\n");
  if (!await(
          interruption, [&] { return verdict_ != LabAnswer::kNoVerdict; },
          [&] { return judge_answered_ + patience_; }))
    throw std::runtime_error("no word from host 0; run the same command again to offer it the traces");
  write_text_file(folder_of(own_) / kJudgedFile, "");
  const Instant deadline = now() + 2 * kTimeToAnswer + kQuestionsToSpare * interval_;
  await(
      interruption, [&] { return std::ranges::count(awaits_verdict_, true) == 0; }, [&] { return deadline; });
  lock.lock();
  return static_cast<std::uint8_t>(verdict_);
}

}  // namespace plantain
