//! A request is held up on its way to a real Ceph, while a backup is put in the place of its run.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use ranvier_store::backend::S3;
use ranvier_store::*;
use tokio::sync::oneshot;

use crate::fixture::*;
use crate::replacing::{Place, objects, put_back};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    Deletion,
    Part,
    Record,
    /// Its call is dropped while it is on its way, and another call finds the copy.
    AbandonedPart,
}

/// Holds up the next request that has this method.
struct Hold {
    method: &'static str,
    caught: oneshot::Sender<()>,
    released: mpsc::Receiver<()>,
    answered: oneshot::Sender<()>,
}

type NextHold = Arc<Mutex<Option<Hold>>>;

/// Gives an endpoint that leads to the `gateway`.
fn relay_to(gateway: &str, hold: NextHold) -> String {
    let (listener, gateway) = (TcpListener::bind("127.0.0.1:0").unwrap(), gateway.replace("http://", ""));
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for client in listener.incoming() {
            let (hold, server) = (hold.clone(), TcpStream::connect(&gateway).unwrap());
            thread::spawn(move || relay(&client?, &server, &hold));
        }
    });
    endpoint
}

fn relay(client: &TcpStream, server: &TcpStream, next_hold: &NextHold) -> io::Result<()> {
    let answered = Mutex::new(None::<oneshot::Sender<()>>);
    let pass_on = |mut from: &TcpStream, mut to: &TcpStream, before: &dyn Fn(&[u8])| -> io::Result<()> {
        let mut bytes = [0; 1 << 16];
        while let length @ 1.. = from.read(&mut bytes)? {
            before(&bytes[..length]);
            to.write_all(&bytes[..length])?;
        }
        to.shutdown(Shutdown::Write)
    };
    thread::scope(|scope| {
        scope.spawn(|| pass_on(server, client, &|_| drop(answered.lock().unwrap().take())));
        pass_on(client, server, &|request| {
            let hold = next_hold.lock().unwrap().take_if(|hold| request.starts_with(hold.method.as_bytes()));
            if let Some(hold) = hold {
                drop(hold.caught);
                _ = hold.released.recv();
                *answered.lock().unwrap() = Some(hold.answered);
            }
        })
    })
}

pub async fn arrive_in_a_backup(request: Request, location: &str, gateway: &str) {
    let (script, next_hold) = (Script::small(), NextHold::default());
    let bucket = Arc::new(S3::at(location, gateway).unwrap().with_retries());
    let place: Place = Box::new(move || bucket.clone());
    let store = Store::new(place(), 1);
    let mut history = script.run(&store, 1).await;
    let backup = objects(&*place()).await;
    script.commit(&store, &mut history, 1, 1).await;
    begin(&store, &mut history, 1).await;
    let relayed = S3::at(location, &relay_to(gateway, next_hold.clone())).unwrap().with_retries();
    let late = Store::new(Arc::new(relayed), 2).tied_to(&history).await.unwrap();
    let act = async || match request {
        Request::Deletion => late.collect_state(&history).await.map(drop),
        Request::Part | Request::AbandonedPart => script.save(&late, &history, 1).await.map(drop),
        Request::Record => {
            late.append(&mut history.clone(), Record::Epoch(epoch(&history, 1))).await.map(drop)
        }
    };

    let ((caught, is_caught), (answered, is_answered)) = (oneshot::channel(), oneshot::channel());
    let (release, released) = mpsc::channel();
    let method = if request == Request::Deletion { "DELETE" } else { "PUT" };
    *next_hold.lock().unwrap() = Some(Hold { method, caught, released, answered });
    let (has_restored, is_restored) = oneshot::channel::<()>();
    let restoring = async {
        _ = is_caught.await;
        // Objects are dated in whole seconds.
        tokio::time::sleep(Duration::from_secs(1)).await;
        put_back(&place, backup.clone()).await;
        drop(release);
        _ = is_answered.await;
        drop(has_restored);
    };
    if request == Request::AbandonedPart {
        let abandoned = async {
            tokio::select! {
                biased;
                _ = is_restored => {}
                _ = act() => {}
            }
        };
        tokio::join!(abandoned, restoring);
        _ = late.append(&mut history.clone(), Record::Epoch(epoch(&history, 1))).await;
    } else {
        _ = tokio::join!(act(), restoring);
        // The call may have given up meanwhile. It would then be made again.
        _ = act().await;
    }
    let names = |objects: std::collections::BTreeMap<String, _>| Vec::from_iter(objects.into_keys());
    assert_eq!(names(objects(&*place()).await), names(backup), "{request:?}");
}
