#include "lab/check/run_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "common/input/input_error.hpp"
#include "common/input/json.hpp"
#include "common/input/text_file.hpp"
#include "lab/check/host_faults.hpp"
#include "lab/check/packed_logs.hpp"
#include "lab/check/run_files.hpp"
#include "lab/check/starved_hosts.hpp"
#include "lab/scenario/scenario_file.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr int kFolderVersion = 1;
constexpr std::size_t kLargestInput = 1024 * kMebibyte;

json parse_file(const fs::path& file) {
  const std::string text = read_text_file(file, 16 * kMebibyte);
  try {
    return parse_json(text);
  } catch (const InputError& error) {
    throw InputError(file, error.what());
  }
}

// Calls read(document), and blames the file for whatever is wrong with it.
template <typename Read>
auto read_json(const fs::path& file, Read read) {
  try {
    return read(parse_file(file));
  } catch (const json::exception& error) {
    throw InputError(file, printable(error.what()));
  }
}

std::string scenario_digest_in(const fs::path& folder) {
  return read_json(folder / kRunFile, [&](const json& run) {
    if (run.at("version") != kFolderVersion) {
      throw InputError(folder,
                       fmt::format("this program reads only version {} of a run folder", kFolderVersion));
    }
    return run.at("scenario").get<std::string>();
  });
}

std::optional<ControlCpu> control_cpu_from(const json& stats) {
  if (!stats.contains("control_cpu_ns")) return std::nullopt;
  return ControlCpu{Duration(stats["control_cpu_ns"].get<std::int64_t>()),
                    Duration(stats.value("control_cpu_doubt_ns", std::int64_t{0}))};
}

json spell_json(const Spell& spell) { return {spell.from / 1ns, spell.to / 1ns}; }
Spell spell_from(const json& saved) {
  return {Duration(saved.at(0).get<std::int64_t>()), Duration(saved.at(1).get<std::int64_t>())};
}

HostRun host_from(const json& saved) {
  HostRun host{saved.at("host"), saved.at("routers"),
               Instant(Duration(saved.at("zero_ns").get<std::int64_t>())),
               Duration(saved.at("joined_ns").get<std::int64_t>())};
  if (!saved.contains("figures")) return host;
  const json& stats = saved["figures"];
  host.stats = {control_cpu_from(stats),     stats.at("router_pss_mb_max"),
                stats.at("damaged_packets"), stats.at("more"),
                stats.at("problems"),        stats.value("started_unconverged", false)};
  for (const json& saved_death : stats.value("deaths", json::array())) {
    Death& death = host.stats->deaths.emplace_back(Death{saved_death.at("router"), saved_death.at("how")});
    death.earliest = Duration(saved_death.value("earliest_ns", death.earliest / 1ns));
    death.latest = Duration(saved_death.value("latest_ns", death.latest / 1ns));
  }
  for (const json& spell : stats.value("starved_ns", json::array()))
    host.stats->starved.push_back(spell_from(spell));
  host.stats->shortfalls = stats.value("shortfalls", std::vector<std::string>{});
  for (const json& contact : stats.value("contacts", json::array())) {
    host.stats->contacts.push_back({contact.at("host"), Duration(contact.at("life_ns").get<std::int64_t>()),
                                    spell_from(contact.at("sent_ns"))});
  }
  return host;
}

std::set<fs::path> logs_in(const fs::path& folder) {
  std::set<fs::path> logs(fs::directory_iterator(folder), {});
  std::erase_if(logs, [](const fs::path& file) { return file.extension() != kLogExtension; });
  return logs;
}

// Older runs have no list.
std::vector<std::string> missing_logs_in(const fs::path& folder) {
  auto names = read_json(folder / kHostFile,
                         [](const json& saved) { return saved.value("logs", std::vector<std::string>{}); });
  std::erase_if(names, [&](const std::string& name) { return fs::exists(folder / kLogsFolder / name); });
  return names;
}

std::string digest_of(const std::string& topology_text, const std::string& scenario_text) {
  const std::string both = topology_text + scenario_text;
  return fmt::format("{:016x}", XXH3_64bits(both.data(), both.size()));
}

// Owns what a HostRun's views point into.
class LogStore {
 public:
  HostRun load(const fs::path& folder) {
    HostRun host = read_json(folder / kHostFile, host_from);
    if (fs::exists(folder / kPackedFile)) {
      host.logs = unpack(folder / kPackedFile);
    } else {
      host.logs = map_all(folder / kLogsFolder);
      host.missing_logs = missing_logs_in(folder);
    }
    return host;
  }

 private:
  std::vector<LogView> unpack(const fs::path& file) {
    std::ifstream stream(file, std::ios::binary);
    const Bytes packed(std::istreambuf_iterator<char>(stream), {});
    try {
      return unpack_logs(packed, unpacked_);
    } catch (const std::runtime_error& error) {
      throw InputError(file, error.what());
    }
  }

  std::vector<LogView> map_all(const fs::path& folder) {
    std::vector<LogView> logs;
    for (const fs::path& file : logs_in(folder)) logs.push_back(files_.emplace_back(file).view());
    return logs;
  }

  std::deque<LogFile> files_;
  std::deque<Bytes> unpacked_;
};

std::set<fs::path> find_run_folders(const std::vector<fs::path>& roots) {
  std::set<fs::path> found;
  for (const fs::path& root : roots) {
    if (!fs::is_directory(root)) throw InputError(root, fs::exists(root) ? "not a folder" : "no such folder");
    bool any = false;
    for (const fs::path& file : fs::recursive_directory_iterator(root)) {
      if (file.filename() != kRunFile) continue;
      found.insert(fs::canonical(file.parent_path()));
      any = true;
    }
    if (!any && roots.size() == 1) throw InputError(root, "it holds no traces of a lab run");
  }
  if (found.empty()) throw InputError("none of these folders holds traces of a lab run");
  return found;
}

Scenario common_scenario(const std::set<fs::path>& folders) {
  const std::string digest = scenario_digest_in(*folders.begin());
  for (const fs::path& folder : folders) {
    if (scenario_digest_in(folder) == digest) continue;
    throw InputError(folder,
                     "it is of another scenario or seed than " + printable(folders.begin()->string()));
  }
  for (const fs::path& folder : folders) {
    if (!fs::exists(folder / kScenarioFile)) continue;
    if (digest_of(read_text_file(folder / kTopologyFile, kLargestInput),
                  read_text_file(folder / kScenarioFile, kLargestInput)) != digest)
      throw InputError(folder,
                       fmt::format("its {} or {} was changed after the run", kScenarioFile, kTopologyFile));
    return load_scenario(folder / kScenarioFile);
  }
  throw InputError("no folder holds the scenario; hosts 0, 1, 2, 4, 8 and so on keep a copy");
}

// A host's second run must have joined later than its first, or the two are of different runs.
void refuse_repeated_hosts(std::vector<HostRun>& hosts) {
  const auto place = [](const HostRun& host) { return std::pair(host.host, host.joined); };
  std::sort(hosts.begin(), hosts.end(),
            [&](const HostRun& a, const HostRun& b) { return place(a) < place(b); });
  const auto repeat = std::adjacent_find(hosts.begin(), hosts.end(), [](const HostRun& a, const HostRun& b) {
    return a.host == b.host && (a.stats || a.joined == b.joined);
  });
  if (repeat != hosts.end())
    throw InputError(fmt::format("the folders hold two separate runs of host {}", repeat->host));
}

void add_faults_that_labs_found(Run& run, const std::set<fs::path>& folders) {
  const auto has_contacts = [](const HostRun& host) { return host.stats && !host.stats->contacts.empty(); };
  if (std::ranges::none_of(run.hosts, has_contacts)) return;
  for (const fs::path& folder : folders) {
    if (!fs::exists(folder / kAssignmentFile)) continue;
    const auto host_of = read_json(folder / kAssignmentFile,
                                   [](const json& saved) { return saved.get<std::vector<std::size_t>>(); });
    if (host_of.size() != run.scenario.modes.size())
      throw InputError(folder / kAssignmentFile, "it is of another topology");
    return find_host_faults(run, host_of);
  }
}

}  // namespace

std::string scenario_digest(const Scenario& scenario) {
  return digest_of(to_json(scenario.topology), to_toml(scenario, kTopologyFile));
}

bool holds_run_of(const fs::path& folder, const Scenario& scenario) {
  return scenario_digest_in(folder) == scenario_digest(scenario);
}

void refuse_replacing(const fs::path& file) {
  if (fs::exists(fs::symlink_status(file)))
    throw InputError(file, "no lab made it, and this one would write over it; choose another folder");
}

fs::path create_run_folder(const fs::path& folder, const Scenario& scenario, std::size_t host) {
  if (fs::exists(folder / kRunFile)) throw InputError(folder, "it already holds a run");
  for (const char* name : kRunFiles) refuse_replacing(folder / name);
  if (fs::exists(folder / kLogsFolder) && !fs::is_empty(folder / kLogsFolder))
    refuse_replacing(folder / kLogsFolder);
  fs::create_directories(folder / kLogsFolder);
  const std::string topology_text = to_json(scenario.topology);
  const std::string scenario_text = to_toml(scenario, kTopologyFile);
  // A copy on each of a thousand hosts would outweigh their traces.
  if (std::popcount(host) <= 1) {
    write_text_file(folder / kTopologyFile, topology_text);
    write_text_file(folder / kScenarioFile, scenario_text);
  }
  const json run = {{"version", kFolderVersion}, {"scenario", digest_of(topology_text, scenario_text)}};
  write_text_file(folder / kRunFile, run.dump() + '\n');
  return folder / kLogsFolder;
}

void save_host_run(const fs::path& folder, const HostRun& host) {
  json saved = {{"host", host.host},
                {"routers", host.routers},
                {"zero_ns", host.zero.time_since_epoch() / 1ns},
                {"joined_ns", host.joined / 1ns}};
  if (const auto& stats = host.stats) {
    saved["figures"] = {{"router_pss_mb_max", stats->router_pss_mb_max},
                        {"damaged_packets", stats->damaged_packets},
                        {"more", stats->more},
                        {"problems", stats->problems},
                        {"shortfalls", stats->shortfalls},
                        {"started_unconverged", stats->started_unconverged}};
    for (const Spell& spell : stats->starved) saved["figures"]["starved_ns"].push_back(spell_json(spell));
    for (const Contact& contact : stats->contacts) {
      saved["figures"]["contacts"].push_back(
          {{"host", contact.host}, {"life_ns", contact.life / 1ns}, {"sent_ns", spell_json(contact.sent)}});
    }
    for (const Death& death : stats->deaths) {
      saved["figures"]["deaths"].push_back({{"router", death.router},
                                            {"how", death.how},
                                            {"earliest_ns", death.earliest / 1ns},
                                            {"latest_ns", death.latest / 1ns}});
    }
    for (const fs::path& log : logs_in(folder / kLogsFolder)) saved["logs"].push_back(log.filename());
    if (const auto& cpu = stats->control_cpu) {
      saved["figures"].update(
          {{"control_cpu_ns", cpu->above_quiet / 1ns}, {"control_cpu_doubt_ns", cpu->doubt / 1ns}});
    }
  }
  write_text_file(folder / kHostFile, saved.dump(-1, ' ', false, json::error_handler_t::replace) + '\n');
}

void pack_run_folder(const fs::path& folder, const Scenario& scenario) {
  if (fs::exists(folder / kPackedFile) || !fs::exists(folder / kHostFile)) return;
  LogStore store;
  const Bytes packed = pack_logs(scenario, store.load(folder));
  // A folder that has this file is whole, even after a power cut.
  for (const char* name : kRunFiles) {
    const FileDescriptor file(::open((folder / name).c_str(), O_RDONLY | O_CLOEXEC));
    if (file) checked(::fsync(file.get()), "cannot store " + (folder / name).string());
  }
  write_text_file(folder / kPackedFile, {reinterpret_cast<const char*>(packed.data()), packed.size()},
                  Readers::kEveryone, Outlasts::kPowerCut);
  fs::remove_all(folder / kLogsFolder);
}

struct SavedRun::Contents {
  Scenario scenario;
  LogStore logs;
  Run run{scenario};
};

SavedRun::SavedRun(const std::vector<fs::path>& folders) : contents_(std::make_unique<Contents>()) {
  const std::set<fs::path> found = find_run_folders(folders);
  contents_->scenario = common_scenario(found);
  for (const fs::path& folder : found) {
    // Without this file the lab never reached time 0, and recorded nothing of use.
    if (fs::exists(folder / kHostFile)) contents_->run.hosts.push_back(contents_->logs.load(folder));
  }
  refuse_repeated_hosts(contents_->run.hosts);
  add_faults_that_labs_found(contents_->run, found);
  set_starved_hosts_apart(contents_->run);
}

SavedRun::~SavedRun() = default;

const Run& SavedRun::run() const { return contents_->run; }
Run& SavedRun::run() { return contents_->run; }

}  // namespace plantain
