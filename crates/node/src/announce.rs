//! `ferry announce`: has BIRD announce a switch's address for as long as that switch is ready.
//!
//! It is a process of its own, because a switch that is frozen or killed cannot withdraw itself. BFD covers the loss of
//! the host or of BIRD, and systemd's watchdog covers this process. See `docs/bgp.md`.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGINT, SIGTERM};
use tracing::{error, info};

use crate::{BadInput, address, systemd};

/// Well within the second for which a switch that is leaving waits for more packets.
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// Long enough that a busy host is not withdrawn, which would only make the others busier.
const TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ANSWER_BYTES: u64 = 4096;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The --metrics address of the switch on this host
    #[arg(long, value_name = "HOST:PORT")]
    pub switch: String,
    /// BIRD's control socket
    #[arg(long, env = "FERRY_BIRD", value_name = "PATH", default_value = "/run/bird/bird.ctl")]
    pub bird: PathBuf,
    /// The protocol in BIRD's configuration that has the route to announce
    #[arg(long, value_name = "NAME", default_value = "ferry", value_parser = parse_protocol)]
    pub protocol: String,
    /// A file that the protocol includes, so that a reload of BIRD keeps the route as it is
    #[arg(long, value_name = "PATH")]
    pub state_file: Option<PathBuf>,
}

fn parse_protocol(name: &str) -> Result<String> {
    let is_symbol = !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
    ensure!(is_symbol, "give the name of one protocol: letters, digits and underscores");
    Ok(name.into())
}

/// Runs until SIGTERM or SIGINT. It then withdraws the route, since nothing would do so later.
pub fn run(options: Options) -> Result<()> {
    let switch = address::resolve("--switch", &options.switch).map_err(BadInput)?;
    let stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, stopping.clone())?;
    }
    let mut last_status = String::new();
    while !stopping.load(Ordering::Relaxed) {
        let readiness = check(switch);
        // BIRD is told every time, because it forgets when it restarts.
        let told = options.set_route(readiness.is_ok());
        let status = match (&told, readiness) {
            (Err(error), _) => format!("{error:#}"),
            (Ok(()), Err(why)) => format!("withdrawn: {why:#}"),
            (Ok(()), Ok(())) => "announced".into(),
        };
        if status != last_status {
            if told.is_ok() {
                info!("{status}");
                systemd::notify(&[NotifyState::Ready]);
            } else {
                error!("{status}");
            }
        }
        systemd::notify(&[NotifyState::Watchdog, NotifyState::Status(&status)]);
        last_status = status;
        thread::sleep(CHECK_EVERY);
    }
    options.set_route(false)
}

/// A reload gives each protocol the state that BIRD's configuration has for it. BIRD never sees half of this file.
fn save(path: &Path, is_announced: bool) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    fs::write(&draft, if is_announced { "disabled off;\n" } else { "disabled on;\n" })?;
    fs::rename(draft, path)
}

/// Fails, with the reason, unless the switch's `/readyz` answers 200.
fn check(switch: SocketAddr) -> Result<()> {
    let ask = || {
        let mut stream = TcpStream::connect_timeout(&switch, TIMEOUT)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
        io::read_to_string(stream.take(MAX_ANSWER_BYTES))
    };
    let answer = ask().with_context(|| format!("no switch answers at {switch}"))?;
    let reason = answer.lines().last().unwrap_or("the switch closed the connection");
    ensure!(answer.split(' ').nth(1) == Some("200"), "{reason}");
    Ok(())
}

impl Options {
    /// A file that cannot be written does not keep BIRD from being told.
    fn set_route(&self, is_announced: bool) -> Result<()> {
        let saved = self.state_file.as_deref().map_or(Ok(()), |path| {
            save(path, is_announced).with_context(|| format!("--state-file: cannot write {}", path.display()))
        });
        self.tell_bird(if is_announced { "enable" } else { "disable" }).and(saved)
    }

    fn tell_bird(&self, verb: &str) -> Result<()> {
        let path = self.bird.display();
        let stream = UnixStream::connect(&self.bird)
            .with_context(|| format!("--bird: cannot reach BIRD at {path}"))?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        let mut lines = BufReader::new((&stream).take(MAX_ANSWER_BYTES)).lines();
        let mut reply = || lines.next().and_then(Result::ok).context("BIRD does not answer");
        let _greeting = reply()?;
        // Without the quotes, a protocol called `all` would stand for every one.
        (&stream).write_all(format!("{verb} \"{}\"\n", self.protocol).as_bytes())?;
        let reply = reply()?;
        // Each reply begins with a code of four digits, and those of success with 0.
        ensure!(
            reply.starts_with('0'),
            "--protocol: BIRD cannot {verb} `{}` ({reply}); add that protocol to its configuration",
            self.protocol
        );
        Ok(())
    }
}
