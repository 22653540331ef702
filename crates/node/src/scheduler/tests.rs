use std::os::fd::AsFd;
use std::time::Instant;

use super::*;
use crate::sys::shared;

/// On the last of this thread's cores.
fn start(test: &str) -> (Scheduler, Options) {
    let allowed = Cores::allowed().unwrap();
    let cores = allowed.deal(allowed.list().len() - 1);
    let options = Options { cores, name: format!("{test}-{}", std::process::id()) };
    (Scheduler::start(&options).unwrap(), options)
}

fn take_turns_until(client: &mut Client, cores: &Cores) {
    let began = Instant::now();
    while Cores::allowed().unwrap() != *cores {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came to {cores}");
        client.begin_turn(sys::now());
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_thread_gets_its_cores_back_when_the_scheduler_ends_and_joins_the_next() {
    let (own, (scheduler, options)) = (Cores::allowed().unwrap(), start("restart"));
    let mut client = Client::new(&options.name).unwrap();
    take_turns_until(&mut client, &options.cores);
    drop(scheduler);
    take_turns_until(&mut client, &own);
    // With one core, nothing above has waited for the name to be free.
    let _next = std::iter::repeat_with(|| Scheduler::start(&options)).find_map(Result::ok);
    take_turns_until(&mut client, &options.cores);
}

#[test]
fn a_second_scheduler_of_one_name_is_refused_and_so_is_a_core_that_the_host_lacks() {
    let (_scheduler, options) = start("twice");
    let error = |options| format!("{:#}", Scheduler::start(&options).err().unwrap());
    assert!(error(options.clone()).starts_with("--name"));
    assert!(error(Options { cores: Cores::one(1023), name: options.name + "-2" }).starts_with("--cores"));
}

#[test]
fn a_process_cannot_hand_over_another_ones_thread() {
    let (_scheduler, options) = start("stranger");
    let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
    let stranger = Pid::from_raw(child.id().cast_signed());
    let before = nix::sched::sched_getaffinity(stranger).unwrap();
    let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap();
    socket.connect(&address(&options.name).unwrap()).unwrap();
    let (_, file) = Page::create(stranger).unwrap();
    shared::send_files(socket.as_fd(), &stranger.as_raw().to_ne_bytes(), &[file]).unwrap();
    let [has_hung_up] = sys::wait([Some(socket.as_fd())], Duration::from_secs(60));
    let after = nix::sched::sched_getaffinity(stranger).unwrap();
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(has_hung_up && after == before);
}

#[test]
fn a_thread_that_was_stopped_or_has_ended_is_not_moved_about() {
    let (thread, now, ms) = (nix::unistd::gettid(), sys::now(), Duration::from_millis);
    let member = Member { thread, page: Page::create(thread).unwrap().0, bell: tempfile::tempfile().unwrap(), placed: 0.into() };
    member.page.set_turn(Turn::new(now, 0));
    member.placed.store(Turn::new(now + ms(199), 1).word(), Relaxed);
    assert_eq!([member.turn(now + ms(9)).core(), member.turn(now + ms(200)).core()], [1, Turn::NONE.core()]);
    member.placed.store(Turn::NONE.word(), Relaxed);
    assert_eq!(member.turn(now), Turn::NONE);
}
