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
    let files = [file, tempfile::tempfile().unwrap().into()];
    shared::send_files(socket.as_fd(), &stranger.as_raw().to_ne_bytes(), &files).unwrap();
    let [has_hung_up] = sys::wait([Some(socket.as_fd())], Duration::from_secs(60));
    let after = nix::sched::sched_getaffinity(stranger).unwrap();
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(has_hung_up && after == before);
}

/// This thread, with a turn that it posted at that time.
fn member(turn: Turn, posted_at: Time, bell: File) -> Member {
    let thread = nix::unistd::gettid();
    let member = Member::new(thread, Page::create(thread).unwrap().0, bell);
    member.page.set_turn(turn, posted_at);
    member
}

#[test]
fn a_thread_that_was_stopped_or_has_ended_is_not_moved_about() {
    let (now, ms) = (sys::now(), Duration::from_millis);
    let member = member(Turn::new(now, 0), now, tempfile::tempfile().unwrap());
    member.placed.store(Turn::new(now + ms(199), 1).word(), Relaxed);
    assert_eq!([member.turn(now + ms(9)).core(), member.turn(now + ms(200)).core()], [1, Turn::NONE.core()]);
    member.placed.store(Turn::NONE.word(), Relaxed);
    assert_eq!(member.turn(now), Turn::NONE);
}

#[test]
fn a_thread_is_called_once_and_the_later_it_is_the_longer_it_is_then_left_alone() {
    let (now, ms) = (Time::ZERO + HORIZON, Duration::from_millis);
    let (core, due) = (sys::current_core(), Time::ZERO + (HORIZON - ms(20)));
    let bell = nix::sys::eventfd::EventFd::new().unwrap();
    let (turn, ringer) =
        (Turn::new(due, core).awaiting_call(true), bell.as_fd().try_clone_to_owned().unwrap());
    let members = Members::new(vec![member(turn, due, ringer.into()).into()]);
    assert_eq!([(); 2].map(|()| members.give(core, 0, turn, now)), [true, false]);
    assert_eq!(bell.read(), Ok(1));
    assert_eq!(
        Vec::from_iter(members.turns()),
        [Turn::new(now + ms(10), core).awaiting_call(true).under_way()]
    );
    // That ends once it has had its turn.
    let next = Turn::new(now + ms(2), core).awaiting_call(true);
    members.all[0].page.set_turn(next, now + ms(1));
    assert_eq!(members.look_at(0, now + ms(1)), next);
}

#[test]
fn a_thread_that_has_lost_its_core_is_due_at_once_and_is_then_left_to_finish() {
    let at = |us| Time::ZERO + HORIZON + Duration::from_micros(us);
    let member = member(Turn::new(at(4000), 0).under_way(), at(0), tempfile::tempfile().unwrap());
    member.interrupted_ns.store(at(1000).as_nanos(), Relaxed);
    let seen = member.turn(at(1100));
    assert!(seen == Turn::new(at(1000), 0).under_way() && member.claim(1, seen, at(1100)));
    assert_eq!(member.turn(at(1200)), Turn::new(at(5100), 1).under_way());
}

#[test]
fn a_core_is_not_free_while_a_turn_is_under_way_on_it_unless_that_thread_does_not_run() {
    // After how many microseconds, if the thread takes the core for so many whenever it is offered, and needs 3,000.
    let free_after_us = |takes_us| {
        let (began, passed_us) = (sys::now(), std::cell::Cell::new(0));
        let clock = || began + Duration::from_micros(passed_us.get());
        let turn = Turn::new(began + LONGEST_TURN, 7).under_way();
        let members = Members::new(vec![member(turn, began, tempfile::tempfile().unwrap()).into()]);
        members.look_at(0, began);
        members.await_free(7, clock, || {
            passed_us.set(passed_us.get() + takes_us);
            if passed_us.get() >= 3000 {
                members.all[0]
                    .page
                    .set_turn(Turn::new(began + tick::LONGEST, 7).awaiting_call(true), clock());
            }
        });
        passed_us.get()
    };
    assert_eq!([1000, 1].map(free_after_us), [3000, 200]);
}

#[test]
fn a_thread_waits_longer_for_its_call_while_the_queue_moves_but_not_for_ever() {
    let (page, at) =
        (Page::create(nix::unistd::gettid()).unwrap().0, |ms| Time::ZERO + Duration::from_millis(ms));
    let gives_up_at = |moved_ms| {
        page.note_moving_queue(at(moved_ms));
        page.gives_up_at(at(100))
    };
    assert_eq!([50, 107, 131].map(gives_up_at), [108, 115, 132].map(at));
}

#[test]
fn a_thread_that_is_never_called_wakes_by_itself_and_then_keeps_to_its_own_timer() {
    let name = format!("silent-{}", std::process::id());
    let listener = Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap();
    listener.bind(&address(&name).unwrap()).and_then(|()| listener.listen(1)).unwrap();
    let mut client = Client::new(&name).unwrap();
    let (connection, _) = listener.accept().unwrap();
    let (_, files) = shared::receive_files(connection.as_fd()).unwrap();
    let page = Page::map(&files[0], nix::unistd::gettid()).unwrap();
    page.set_tick(tick::LONGEST);
    let awaited_a_call = |()| {
        client.await_turn([], sys::now(), sys::now());
        page.turn().awaits_call()
    };
    assert_eq!([(); 3].map(awaited_a_call), [true, true, false]);
}

#[test]
fn a_thread_has_its_own_cores_for_as_long_as_its_scheduler_stands_still() {
    let (name, own) = (format!("frozen-{}", std::process::id()), Cores::allowed().unwrap());
    let listener = Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap();
    listener.bind(&address(&name).unwrap()).and_then(|()| listener.listen(1)).unwrap();
    let mut client = Client::new(&name).unwrap();
    let (connection, _) = listener.accept().unwrap();
    let (_, files) = shared::receive_files(connection.as_fd()).unwrap();
    let (page, pin, began) = (Page::map(&files[0], nix::unistd::gettid()).unwrap(), own.deal(0), sys::now());
    pin.confine(THIS_THREAD).unwrap();
    let mut cores_at = |ms, renewed_ms| {
        page.renew_pin(began + Duration::from_millis(renewed_ms));
        client.begin_turn(began + Duration::from_millis(ms));
        Cores::allowed().unwrap()
    };
    assert_eq!([cores_at(100, 0), cores_at(240, 0), cores_at(900, 890)], [pin.clone(), own.clone(), pin]);
    // It wakes, pins the thread elsewhere, and stands still again. Or it then goes on.
    let new_pin = own.deal(1);
    for (ms, renewed_ms, expected) in [(1500, 890, &own), (2000, 1990, &new_pin)] {
        cores_at(ms - 260, 890);
        new_pin.confine(THIS_THREAD).unwrap();
        assert_eq!(cores_at(ms, renewed_ms), *expected, "at {ms} ms");
    }
}
