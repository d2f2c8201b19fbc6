// A running router reads its file again on request, so no file may crash it.
#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "daemon/config/router_config.hpp"
#include "fuzzer.hpp"
#include "support/scratch_folder.hpp"
#include "tools/provision/config_update.hpp"

namespace plantain {
namespace {

const std::filesystem::path& config_file() {
  static const ScratchFolder kFolder;
  static const std::filesystem::path kFile = kFolder.path() / "router.toml";
  return kFile;
}

void edit_in_place(const RouterConfig& before) {
  RouterConfig wanted = before;
  wanted.router.name = "other";
  wanted.router.prefixes = {*IpPrefix::parse("10.0.0.0/8")};
  wanted.access.tun = "other0";
  std::vector<PortSettings>& ports = wanted.router.ports;
  if (!ports.empty()) {
    PortSettings moved{ports[0].number, ports[0].neighbor_address, ports[0].neighbor_port};
    moved.neighbor_id = ports[0].neighbor_id;
    moved.roams = ports[0].roams;
    wanted.interfaces.erase(moved.number);
    ports.erase(ports.begin());
    moved.number = PortNumber{255};
    const auto is_taken = [&](const PortSettings& port) { return port.number == moved.number; };
    if (std::none_of(before.router.ports.begin(), before.router.ports.end(), is_taken))
      ports.push_back(moved);
  }
  for (PortSettings& port : ports) port.cost = 77;
  const ConfigUpdate update =
      update_config(read_text_file(config_file(), kMebibyte), config_file(), before, wanted);
  require(parse_config(update.text, config_file()) == wanted, "any layout can be edited");
}

}  // namespace

std::vector<Bytes> seeds() {
  RouterConfig config{.listen = *Endpoint::parse("192.0.2.1:7000"), .access = {.tun = "tun0"}};
  config.router = {.id = RouterId{1},
                   .name = "a",
                   .ports = {{PortNumber{1}, *Endpoint::parse("192.0.2.2:7000"), PortNumber{2}}},
                   .prefixes = {*IpPrefix::parse("2001:db8::/32")},
                   .keys = {{KeyId{1}, {7}}},
                   .timers = {.beat = 10ms}};
  save_config(config, config_file());
  const std::string without_sections = R"(id = 1 # é
listen = '[::1]:1'
key = [{id = 1, secret = '0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef'}]
access.bundle = true
prefixes = ['::/0', # a
  "10.0.0.0/8"]
port = [
  {number = 1, neighbor = '[::2]:1', neighbor_port = 1}, # b
  {number = 2, neighbor = '[::2]:1', neighbor_port = 2, cost = 0x10}])";
  return {to_bytes(read_text_file(config_file(), kMebibyte)), to_bytes(without_sections)};
}

bool decode(ByteView input) {
  write_text_file(config_file(), to_text(input));
  RouterConfig config;
  try {
    config = load_config(config_file());
  } catch (const InputError&) {
    return false;
  }
  edit_in_place(config);
  save_config(config, config_file());
  require(load_config(config_file()) == config, "saving loses nothing");
  return true;
}

}  // namespace plantain
