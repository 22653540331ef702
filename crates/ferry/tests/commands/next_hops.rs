//! What an operator is told of a next hop that forwards, and answers no echo.

use std::thread;

use crate::narrow::Scene;

#[test]
fn moves_that_go_unconfirmed_are_reported_with_their_next_hop() {
    let Some(scene) = Scene::new(1500) else { return };
    scene.passes(40, 100);
    let scaled = thread::scope(|scope| {
        let scale = scope.spawn(|| scene.shell.ok("scale 2"));
        while !scale.is_finished() {
            scene.passes(40, 100);
        }
        scale.join().unwrap()
    });
    for said in [scaled, scene.shell.ok("status")] {
        assert!(
            said.contains("unconfirmed: no echo came back in time from next hop 127.0.0.1:4789"),
            "{said}"
        );
    }
    assert!(scene.shell.ok("history").contains(", by 127.0.0.1:4789"));
    assert!(scene.shell.ok("history --moves").contains("flipped, unconfirmed by 127.0.0.1:4789"));
}
