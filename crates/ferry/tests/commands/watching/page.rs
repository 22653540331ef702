//! The page, in a real browser, through a rescale under traffic.

use ferry_wire::api::Status;
use nix::sys::signal::Signal;

use super::Scene;
use super::browser::Browser;

#[test]
fn the_page_shows_a_rescale_a_late_switch_and_a_lost_coordinator() {
    let scene = Scene::new("");
    let browser = Browser::start(scene.layout.host);
    let address = scene.greeting.split_whitespace().find(|word| word.starts_with("http://")).unwrap();
    let token = address.split_once('#').unwrap().1;
    let follower = (scene.shell.json::<Status>("status").leader.index() + 1) % 3;
    let says = |selector: &str, text: &str| {
        browser.wait_until(&format!("$('{selector}').textContent.includes('{text}')"))
    };

    browser.open(&format!("http://{}/#guess", scene.layout.apis()[follower]));
    says("#state", "not this tier");
    browser.wait_until("$('main').hidden && !$('#sign-in').hidden");
    browser.evaluate(&format!("($('#token').value = '{token}', $('#sign-in button').click())"));
    says("#state", "2 serving, 3 spare");
    browser.errors();

    scene.hosts.under_load(|| {
        browser.wait_until("$('#flows').textContent != '0' && $('#packets').textContent != '0' && $('#pool').textContent != '0.0%'");
        // The slots are at sea for only a moment, which a slow machine could miss.
        browser.evaluate(
            "new MutationObserver(() => window.sailed ||= $('canvas').dataset.atSea > 0).observe($('canvas'), { attributes: true })",
        );
        scene.shell.ok("scale 5");
        browser.wait_until("window.sailed");
        browser.photograph("page-rescale.png");
        browser.wait_until("$$('article.serving').length == 5 && $$('#pauses circle').length > 0");
        says("#operations tr", "scale 5complete");
        says("#pause", " ms");

        let slots = scene.shell.json::<Status>("status").instances.into_iter().map(|it| format!("{} slots", it.slots));
        assert_eq!(browser.evaluate("$$('#instances .role').map((role) => role.textContent)"), serde_json::Value::from_iter(slots));

        scene.signal("switch-2", Signal::SIGSTOP);
        scene.shell.ok("scale 3");
        says("#switches-note", "switch 2 is out of reach");
        browser.photograph("page-late-switch.png");
    });
    assert_eq!(browser.errors(), serde_json::json!([]));

    scene.signal(&format!("coordinator-{follower}"), Signal::SIGSTOP);
    says("#state", "No answer");
    scene.signal(&format!("coordinator-{follower}"), Signal::SIGCONT);
    browser.open(address);
    says("#state.bad", "Out of reach: switch 2");
    scene.signal("switch-2", Signal::SIGCONT);
    says("#state", "3 serving, 2 spare");
    assert_eq!(browser.evaluate("location.hash"), "");

    scene.hosts.under_load(|| {
        scene.shell.ok("autoscale --min 6 --max 8");
        says("#autoscale", "only 5 can serve; start 1 more");
        says("#operations", "autoscale 5");
        says("#operations .why", "the minimum is 6");
        browser.photograph("page-autoscale.png");
    });
}

/// The tier has room for few of the flows that are offered.
#[test]
fn the_page_and_the_status_show_refusals_for_as_long_as_they_last() {
    let scene = Scene::new("[limits]\nmax_flows_per_instance = 100");
    let browser = Browser::start(scene.layout.host);
    browser.open(scene.greeting.split_whitespace().find(|word| word.starts_with("http://")).unwrap());
    // The scene's next hops answer no ping, and nothing else is wrong.
    let steady = "$('#state.busy')?.textContent.endsWith('answers no instance') && !$('#problems .bad')";
    browser.wait_until(steady);
    scene.hosts.under_load(|| {
        browser.wait_until("$('#state.bad')?.textContent.startsWith('Losing packets')");
        browser.wait_until("$('#discarded').textContent.includes('table_full')");
        browser.photograph("page-refusing.png");
        let status = scene.shell.ok("status");
        assert!(
            status.lines().any(|line| line.starts_with("REFUSED") && line.contains("table_full")),
            "{status}"
        );
    });
    browser.wait_until(steady);
    assert_eq!(browser.errors(), serde_json::json!([]));
}

#[test]
fn the_page_and_the_status_name_dead_nodes_and_say_why_nobody_leads() {
    let scene = Scene::new("");
    scene.shell.write("no-routes.toml", "switches = 3");
    scene.shell.ok("config --set no-routes.toml --force");
    let browser = Browser::start(scene.layout.host);
    let says = |selector: &str, text: &str| {
        browser.wait_until(&format!("$('{selector}')?.textContent.includes('{text}')"))
    };
    let address = scene.greeting.split_whitespace().find(|word| word.starts_with("http://")).unwrap();
    let (page, token) = address.split_once('#').unwrap();
    browser.open(page);
    for (typed, headline) in [(format!("“{token}”"), "not this tier"), (token.into(), "Steady")] {
        browser.wait_until("!$('#sign-in').hidden");
        browser.evaluate(&format!("($('#token').value = '{typed}', $('#sign-in button').click())"));
        says("#state", headline);
    }

    scene.signal("instance-0", Signal::SIGKILL);
    says("#state.busy", "but instance 0 failed");
    says("#problems", "slots went to instance");
    assert!(scene.shell.ok("status").contains("instance 0 failed"));
    assert!(scene.shell.ok("history").contains("FAILED OVER"));

    (0..3).for_each(|id| scene.signal(&format!("switch-{id}"), Signal::SIGKILL));
    says("#state.bad", "Out of reach: switches 0 1 2");
    browser.photograph("page-problems.png");

    (0..2).for_each(|id| scene.signal(&format!("log-{id}"), Signal::SIGKILL));
    says("#state.bad", "reaches too few other members");
    says("#leader", "The coordinators are at");
    scene.shell.fails("status --patience 8s", 3, "Connection refused");
}

#[test]
fn the_page_and_the_status_show_expiring_keys_a_vip_that_is_down_and_lost_coordinators_and_log_members() {
    let scene = Scene::new("");
    let leader = scene.shell.json::<Status>("status").leader.index();
    let token = scene.greeting.split_whitespace().find_map(|word| word.split_once("/#")).unwrap().1;
    scene.shell.ok("keys rotate --valid-for 2days --keep-tokens");
    scene.shell.ok("vip add 198.51.100.9:81/tcp 172.16.0.9:81 --health-port 81");
    let browser = Browser::start(scene.layout.host);
    browser.open(&format!("http://{}/", scene.layout.apis()[leader]));
    for (typed, headline) in [("'x'.repeat(100000)".into(), "not this tier"), (format!("'{token}'"), "")] {
        browser.wait_until("!$('#sign-in').hidden");
        browser.evaluate(&format!("($('#token').value = {typed}, $('#sign-in button').click())"));
        browser.wait_until(&format!("$('#state.bad')?.textContent.includes('{headline}')"));
    }

    let followers = [1, 2].map(|after| (leader + after) % 3);
    followers.iter().for_each(|id| scene.signal(&format!("coordinator-{id}"), Signal::SIGKILL));
    scene.signal("log-1", Signal::SIGKILL);
    let [one, other] = followers.map(|id| format!("coordinator {id} is out of reach"));
    for text in
        [&one, &other, "log member 1 at", "certificates expire in", "no backend of 198.51.100.9:81/tcp"]
    {
        browser.wait_until(&format!("$$('#problems .bad').some((it) => it.textContent.includes('{text}'))"));
        assert!(scene.shell.ok("status").contains(text), "{text}");
    }
}
