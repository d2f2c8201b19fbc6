#include "daemon/shell/fallback_config.hpp"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFallbackFile = "fallback.toml";
constexpr const char* kUndoneFile = "undone";

RouterConfig with_inline_keys(RouterConfig config) {
  config.key_file.clear();
  return config;
}

std::string fingerprint(const RouterConfig& config) {
  const std::string text = config_text(with_inline_keys(config), Secrets::kWritten);
  std::array<std::uint8_t, crypto_generichash_BYTES> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  return fmt::format("{:02x}\n", fmt::join(hash, ""));
}

// A folder that cannot be looked into holds none that a restart would find.
bool has_fallback(const fs::path& state_dir) {
  std::error_code unusable;
  return fs::exists(state_dir / kFallbackFile, unusable);
}

std::optional<RouterConfig> read_fallback(const RouterConfig& in_files) {
  if (!has_fallback(in_files.state_dir)) return std::nullopt;
  const fs::path undone = in_files.state_dir / kUndoneFile;
  const std::string print = fingerprint(in_files);
  if (!fs::exists(undone) || read_text_file(undone, kMebibyte) == print) {
    RouterConfig fallback = load_config(in_files.state_dir / kFallbackFile);
    if (fingerprint(fallback) != print) return fallback;
  }
  discard_fallback(in_files.state_dir);
  return std::nullopt;
}

}  // namespace

void store_fallback(const RouterConfig& known_good) {
  if (fs::create_directories(known_good.state_dir)) sync_folder(known_good.state_dir / "..");
  save_config(with_inline_keys(known_good), known_good.state_dir / kFallbackFile, Outlasts::kPowerCut);
  if (fs::remove(known_good.state_dir / kUndoneFile)) sync_folder(known_good.state_dir);
}

void mark_undone(const RouterConfig& undone) {
  write_text_file(undone.state_dir / kUndoneFile, fingerprint(undone), Readers::kOwnerOnly,
                  Outlasts::kPowerCut);
}

void discard_fallback(const fs::path& state_dir) {
  if (!has_fallback(state_dir)) return;
  fs::remove(state_dir / kFallbackFile);
  fs::remove(state_dir / kUndoneFile);
  sync_folder(state_dir);
}

std::optional<RouterConfig> fallback_at_start(const RouterConfig& in_files) try {
  std::packaged_task read([in_files] { return read_fallback(in_files); });
  auto answer = read.get_future();
  std::thread(std::move(read)).detach();
  if (answer.wait_for(1s) != std::future_status::ready) throw std::runtime_error("the disk does not answer");
  return answer.get();
} catch (const std::exception& error) {
  spdlog::error("starting from the configuration's files, though they may hold an unconfirmed change: {}",
                error.what());
  return std::nullopt;
}

}  // namespace plantain
